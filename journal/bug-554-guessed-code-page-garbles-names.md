# Bug 554: a guessed code page garbled names

- **Found by** the clients tester, a model.
- **Symptom.** `Бар 1` in Windows-1251 was signed as `Áàð 1`. Nine of 14 short files were misread.
- **Cause.** The reader trusted a statistical detector, which always answers and reports no confidence. Bugs 515 and 525 had only adjusted its input.
- **Fix.** The detector is removed. `--encoding` names the code page. Without it, text that is signed or copied may hold only the letters that Europe's Latin code
  pages share, in mostly ASCII words, and an amount may hold its currency's sign. Other text is refused with the row and both remedies.
- **Cost.** Most files in a code page with accented or non-Latin names need `--encoding`, also those that the detector read correctly.
- **Still open.** An order with `Zoë` in Windows-1252 is accepted, as an earlier fix requires. It has the bytes of `Zoė` in Windows-1257, so a Lithuanian order
  file with no other ambiguous letter is copied with `ë`. The command says so. Such a vendor name is refused.
- **Tests.** `code_pages_give_the_original_text_and_ambiguous_text_needs_the_encoding`, which replaces the detector's two tests, and
  `encoding_that_contradicts_the_file_is_refused`. `lithuanian_order_without_an_encoding_is_unchanged_or_refused` is expected to fail.
