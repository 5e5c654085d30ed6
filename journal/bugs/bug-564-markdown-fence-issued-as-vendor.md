# Bug 564: a closing Markdown fence was issued as a vendor

- **Found by** a model, with generated variants of the sample files.
- **Symptom.** A vendor list inside a Markdown code block got one more identity, whose name was three backticks.
- **Cause.** The opening fence passed as a title row, and the closing one is a valid name. Other lists require an amount or a key in each row.
- **Fix.** `issuer vendor --csv` refuses a fence of backticks or tildes with its row.
- **Test.** `closing_markdown_fence_is_refused_with_its_row`.
- **Cost.** A name in a list cannot start with three backticks, or consist of three or more tildes.
