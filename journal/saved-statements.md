# When staff may delete a stall

## Problem

Confirmations protect the other members' copies. The vendor is paid from a statement, so the last member of a stall could delete its only proof (2105), and a keeper can lose its
store after it has confirmed (1062).

## Options

| Option | Finding |
| --- | --- |
| Keep the statement in the device store at `delete` | It frees nothing, is held in memory, and cannot answer a later challenge. |
| Require a statement only from the last member | It leaves 1062, and needs a second rule for keepers. |
| Count every export as saved | `huddle statement` without `--output`, and the wallet's dialog, export only to display. A failed write would count too. |
| An export counts unless it is a preview, and a collector's once it has finished with the device | Chosen first, to spare programs that export and then delete. Both inferred that the file was saved, and both were wrong (3120, 3121). |
| **Count only an explicit confirmation** | Chosen. A program without it gets `unconfirmed_copy`, and loses nothing. |

The row holds the statement's log length and how many sales and accounts it lacked. A later sale or refund, or a part that the device has fetched since, needs a new
statement. A leave or a dissolution does not. A gap after that length counts as a sale, and so does a store that does not open (3122).

The row is not synced, and a failed write is ignored: without it, `delete` only asks for the statement again.
