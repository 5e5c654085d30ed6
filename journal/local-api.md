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

`benches/operations.rs` times each operation on a new group and after 3 million payments.

The guess was that paging or restart would grow with the log. They stayed under 40 ms and 250 ms. The worst operation was
`export`, at 12 µs per entry: each own entry decoded a whole row of 64 submission ids to find its own.

| Export of 40,000 entries, half with a submission id; alternating runs on a loaded machine | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| One row per entry | 214 ms | 167 ms | 241 ms |
| Each row once per page | 148 ms | 145 ms | 133 ms |

The output was identical. The next largest costs in the profile are JSON string escaping and hexadecimal keys.

`leave` takes 2.2 s at any log length. Of that, 2 s is the time for which a departing node keeps serving the new roster.

## What the browser tests found

Both bugs were in what status says about the quorum.

- In an idle group, a voter that had just been admitted had sent nothing under its new id. It counted as missing, so a
  group of two showed "1 more member needed" right after the join.
- After a partition under load, status showed a quorum for 40 s in 10 of 12 runs. A voter counted as present if it was
  heard after the last ordered event, and frames in flight arrive just after it. Detection now takes 2.2 s.
