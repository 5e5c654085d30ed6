# Bug 1173: the store doubles after its first 20 epochs

- **Found by** `state_does_not_grow_with_the_number_of_epochs`, which allows twice the largest size of the first 10 sleeps after 110. **Still open**, and that assertion is expected to fail.
- **Symptom.** The ratio is 2.11, because the early size has fallen by a third and the later one has risen. The size then stays flat.
- **Cause.** Not traced. `98d4e834` changed how headers and the journal are written.

The largest store of seven voters in KiB, on seeds 1, 2 and 3:

| Build | After 10 sleeps | After 110 | After 310 |
| --- | --- | --- | --- |
| Release 0.5.0 | 1,384, 1,384, 1,384 | 1,576, 1,896, 1,576 | Not run |
| `843d2123` | 912, 912, 892 | 1,928, 1,544, 1,928 | 1,928, 1,864, 1,928 |

**Next.** The test's first sample precedes the steady state. Compare 110 sleeps with 310, with a tighter ratio.
