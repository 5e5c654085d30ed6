# Known stalls

## Problem

Settlement learned of a vendor's stall only if a later one named it, and a genesis record names one. So `stall open` had to choose, by five criteria, and
24 bugs came from choosing wrong. A device with two stalls that did not name each other had no right choice (285).

## Design

A staff device keeps a grow-only set of its vendor's signed genesis records, and each statement carries it under the vendor's signature. It also records a
current stall. `stall open` returns a stall that this device runs, the current one first. Only the device's own `reopen` retires one that takes payments.

The set is pushed into each engine, so `Engine::export_statement` needs no argument. A first version had a second export method, and every caller of the
documented one would have signed an empty list.

## How staff learn of each other's stalls

A set that only its own device exports is lost with that device.

| Option | Finding |
| --- | --- |
| The staff invite carries the set | One direction only, and only at the invite. About 300 bytes per stall do not fit a QR code for long. |
| A message between staff | Needs acknowledgements, retries and a rule for silence. |
| Genesis records in the ledger's state | Each customer's snapshot would carry them. |
| An ordered `ListStall` item, of which the state keeps the id (chosen) | The existing carrying delivers it, and any file of the stall shows it. No device has to read it back: settlement either has a file of the listed stall, with its own list, or reports it. |

Only stalls without a known successor are listed, so a vendor who opens one stall a day orders no item. A stall that has a successor gets none either: its
till is usually lost, and staff would send it carry requests for good.

## `previous_group` stays

The plan was to set it only in `reopen`. `open` still sets it, to the latest stall that has ended here, for three reasons. A stall that release 0.4 deleted
left an id and no genesis record, so only this field can name it. The chain reaches new staff at no cost. And the command line and the wallet hide replaced
stalls by it. A wrong choice now costs nothing at settlement.

## What no device can know

If the only till of the last stall is lost, and it was staff nowhere else meanwhile, no survivor knows that stall (803). Earlier statements were signed before
it existed. Settlement covers that case by the time of each vendor's last export.
