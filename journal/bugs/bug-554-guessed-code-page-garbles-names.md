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

## Further cases

The tester of the CSV fixes, a model, found two more.

- **CP850.** `Tomás` was signed with a no-break space, which has the byte of `á`. A no-break space next to a letter is now ambiguous, unless it is also next
  to a digit, as in `10 EUR`. A file in Windows-1252 with such a space needs `--encoding`. Test: `no_break_space_that_may_be_a_letter_needs_the_encoding`.
- **GBK.** `小谢` is also valid UTF-8. The error advised omitting the correct `--encoding gbk`, which signed `Сл`. It now shows the text as UTF-8, and advises
  saving the file as UTF-8 if that text is wrong. Test: `refusal_of_a_code_page_that_is_also_valid_utf8_shows_the_utf8_text`.
- **Still open.** Such a GBK file is read as UTF-8 without `--encoding`, and refused with it, because its bytes equal those of a correct UTF-8 file.
  `gbk_name_that_is_also_valid_utf8_is_unchanged_or_refused` is expected to fail. `--encoding` does not support CP850, whose `á` still reads as a space
  next to a digit or with no adjacent letter.

## Third fix

`--encoding gbk` now prevails over valid UTF-8 (`multibyte_encoding_prevails_over_valid_utf8`). Without the option, both open cases have
[the bytes of a correct file](../order-files.md#what-no-rule-can-close), so they are limits. Their expected-failure tests stay.

## Verdict

**The limit holds for GBK, and not for Windows-1257,** according to the design referee, a model.

- A GBK file that is valid UTF-8 has the bytes of the most common correct input. Refusing it would refuse all UTF-8 beyond ASCII that has no byte order mark.
- `ė` has a safe refusal, which vendor names already get. It also has a fix that refuses nothing: an order's text is only copied, so the output could keep the input's bytes and code page.
  The case is open because the output is always UTF-8 and `Zoë` must be accepted.

## Fourth fix

An order file that is not UTF-8 and has the byte of `ë` or `ė` is now written in its own code page, without a byte order mark, so the spreadsheet that saved it shows the
same letters. `reissue` rewrites such a list likewise. Every other output stays UTF-8, and `--encoding` always gives UTF-8.

- **Rejected.** A refusal rejects Western files that earlier releases accept. Refusing only files without another Western letter still garbles `Eglė Müller`.
- **Cost.** A program that reads such an output as UTF-8 fails at that byte, until the command gets `--encoding windows-1252`.
- **Tests.** `lithuanian_order_without_an_encoding_is_unchanged_or_refused` passes, and `ticket_list_keeps_an_unknown_code_page_until_the_encoding_is_named` is new.
