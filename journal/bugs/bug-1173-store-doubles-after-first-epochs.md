# Bug 1173: the store doubles after its first 20 epochs

- **Found by** `state_does_not_grow_with_the_number_of_epochs`, which allowed twice the size after 10 sleeps. **Fixed, in the test.** Nothing leaks.
- **Cause.** The first sample preceded the steady state. A voter's absence pins batches of headers as evidence, so repeated sleeps fill all 24 batches, or about 770 KiB.
  After 10 sleeps there are 10. The file's size is also a high-water mark: copy-on-write now and then touches a further extent of 512 KiB.
  `98d4e834` had made the early store smaller, which raised the ratio.
- **Not changed.** An announced sleep pins batches too, because a forker can announce one.
- **Test.** It now starts from 60 sleeps, bounds the rows of headers and of the journal, and allows one extent after 150 more. The old limit allowed 900 KiB after 100.

The largest store of seven voters in KiB, on seeds 1, 2 and 3, with the first voter's rows:

| Sleeps | Size | Batches | Pages of headers |
| --- | --- | --- | --- |
| 10 | 904, 872, 908 | 10, 10, 11 | 83, 80, 83 |
| 30 | 1,432, 1,432, 1,448 | 24 | 196, 187, 194 |
| 110 | 1,520, 1,928, 1,544 | 24 | 195, 193, 178 |
| 410 | 1,936, 1,928, 1,864 | 24 | 196, 188, 188 |
