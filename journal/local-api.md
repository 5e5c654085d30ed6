# The local API and the speed of its operations

## Finding the node without trusting the port

A loopback port is open to every local user and, through a browser, to every web page.

| Option | Outcome |
| --- | --- |
| Unix socket | Not built: the wallet page cannot use one. |
| Fixed port and a token that survives restarts | Not built: while the node is down, another user can bind the port, collect a token that stays valid, and answer "final". |
| Cookie for the wallet | Not built: cookies are not scoped by port, so every other loopback server would receive it. |
| New token per run, in a file that the node keeps locked | Chosen. A client refuses an unlocked file. The cost is that a wallet link ends with the run. |

The stream is newline-delimited JSON, because a browser's `EventSource` cannot send an `Authorization` header.

A supervised node first watched its standard input with Tokio's pipe type, to save a thread. That failed under Node.js,
which gives its children a socket pair. A blocking read on a thread works with both.

## Operation times

`benches/operations/ledger.rs` timed each operation on a new group and after 3 million payments.

The guess was that paging or restart would grow with the log. They stayed under 40 ms and 250 ms. The worst operation was
`export`, at 12 µs per entry: each own entry decoded a whole row of 64 submission ids to find its own.

| Export of 40,000 entries, half with a submission id; alternating runs on a loaded machine | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| One row per entry | 214 ms | 167 ms | 241 ms |
| Each row once per page | 148 ms | 145 ms | 133 ms |

The output was identical. The next largest costs in the profile are JSON string escaping and hexadecimal keys.

`leave` takes 2.2 s at any log length. Of that, 2 s is the time for which a departing node keeps serving the new roster.

## Customers, stalls and kitties at large sizes

The guess was that a purchase or the home screen would grow with the number of visited stalls. A purchase stayed at 41 ms, and the list of 1,000 stalls
takes about 30 ms. The worst gaps were in the command line. Each row below is a separate path, so it shows one change, except where stated. Old is the release
build of `206cd8ce`, and new is `4d22b472` in the dev profile. They ran alternately at load averages of 50 to 110, and each figure is a run's minimum in ms.

| Operation | Cause | Old | New |
| --- | --- | --- | --- |
| `debts`, 2,000 expenses | Each row compared two names with all others by their Unicode skeletons. | 933, 814, 612 | 139, 174, 112 |
| `verify`, 10,000 sales | Signatures were checked singly. Now 256 requests form a batch. | 949, 1,000, 1,100 | 444, 559, 388 |
| `statement` that replaces that file | The same, and both files' common signatures were checked twice. | 1,900, 2,000, 2,200 | 726, 670, 621 |
| A refresh over HTTP | The handler polled every 100 ms. | 102, 102, 102 | 1.4, 1.5, 1.5 |
| `status --group ID`, 1,000 visited stalls | It listed them all. A name or a prefix still does. | 47, 60, 46 | 5.6, 6.2, 5.8 |
| Start, 10,000 purchases | The rows that both files of the device store hold were indexed and merged twice. | 498, 561, 518 | 379, 283, 297 |

Once the refresh was fast, `wake` took 480 ms in one series. It asked the stall twice, and the second query fell into the window for duplicate answers. It now asks once.

The first figures were misleading: the dev profile does not optimize `huddle-cli`, which made HTTP look 2 to 5 times slower than it is.

Not changed:

- The refund of the oldest of 10,000 purchases at one stall takes 52 s to find, or 41 ms per eight purchases. The stall's signed status would have to name the refunded sales.
- A start still reads every row, because the device store serves reads from memory so that they work on a full disk.
- `gate sell` parses and rewrites both files, at 30 µs per sale. A batch has at most 20,000 tickets.
- `collect` fetches a whole statement on each visit.

## What the browser tests found

Both bugs were in what status says about the quorum.

- In an idle group, a voter that had just been admitted had sent nothing under its new id. It counted as missing, so a
  group of two showed "1 more member needed" right after the join.
- After a partition under load, status showed a quorum for 40 s in 10 of 12 runs. A voter counted as present if it was
  heard after the last ordered event, and frames in flight arrive just after it. Detection now takes 2.2 s.
