# Mobile bindings

A wallet needs about 25 request and view types, which the engine already defines for HTTP. The question was how they
reach Kotlin and Swift.

| Option | Result |
| --- | --- |
| JSON strings across the boundary | Not built. Each app would declare the types again, unchecked. |
| Copies in `huddle-ffi`, with `From` or `#[uniffi::remote]` | Not built. Every field and comment would exist twice, and a new field would break a crate that its author does not build. Used only for `Medium`. |
| A `uniffi` feature of the engine | Chosen: one attribute per type, and the comments reach the generated code. |

The feature has two costs. Cargo unifies features, so `huddle-ffi` is not a default member. And the bindings have two
namespaces, `huddle` and `huddle.engine`.

The generator is installed as a program of its own. As a workspace member, its features would be unified into every
`--workspace` build.

## Findings

- `File::try_lock` compiles for Android and always returns `Unsupported` there (Rust 1.95, `std/src/sys/fs/unix.rs`), so
  `Node::open` would have failed on every Android phone while every check passed. Reading the source found it. The node
  now calls `flock`. redb tolerates the same error. Other faults of this kind can show only on a phone.
- UniFFI turns an undeclared exception in a callback into a panic, which would stop the group. `FrameSender` therefore
  declares an error type, and any exception is a lost frame.
- UniFFI turns a failed conversion of an argument, such as a mistyped key, into an internal error unless it has the
  function's error type. The conversions must be in the engine, so the error type is too.

## The aarch64 check

Comparing one simulator seed on both architectures was rejected without a trial: pacing and the radio model use floating
point, whose library functions may differ without any effect on the ledger. Instead an aarch64 node is one of three
voters, so that nothing becomes final unless it agrees.
