# Bug 1463: two guests with a fullwidth comma between them count as one

- **Found by** the wallet tester, a model, in Chromium on real processes at `b916d4b0`.
- **Sequence.** One of two members splits 12.00, and enters `李，王` under "Names, separated by commas". That is the comma of a Chinese keyboard.
- **Symptom.** The expense has one guest, `李，王`, and each share is 4.00 instead of 3.00. The form shows no shares before it records them, and an expense cannot be edited.
- **Cause.** `openSplitForm` splits only at U+002C. By the same code, the ideographic and Arabic commas separate no names either.
- **Fix.** Fullwidth, ideographic and Arabic commas and semicolons separate names too.
- **Test.** The browser test that names bug 1463.
