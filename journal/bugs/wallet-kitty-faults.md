# The wallet's kitty faults

The browser tester, a model, found eleven. `web/tests/continuations.test.js` covers each.

| Fault | Cause | Fix |
| --- | --- | --- |
| A returning member's list was certified and partial | Bug 2306 | A notice names the missing group and who named it. |
| The closing screen of a continued kitty showed one group's payments | It showed the statement | It shows the sum, and saves that and each group's statement. |
| A withdrawal charged a debtor twice | Bug 2320 | The form names the paid shares, and both sides keep a row. |
| Deleting one group changed the sum | Bug 2307 | The form warns, and the sum is then provisional. |
| Two members could both continue | Bug 2308 | The second is told whom to ask, and must confirm. |
| A cash repayment read as a debt | It is an expense with one debtor | The node marks it, and the wallet words it so. |
| The credit limit was "the most that a member may owe" | Wrong text | It says that shares have no limit. |
| The old group looked alive once its continuation closed | The successor had to be open | It stays **Continued**. |
| A sleeper's expense was dropped | Bug 2321 | The form names absent members, and the author gets a notice. |
| Paid shares and wholly paid expenses vanished | The state forgets them | The wallet reads them from the log: the shares of the last 100 open expenses, and this account's ended ones. |
| Cancellations had no memo, expenses were "requests", and guests' names were unchecked | Wording | The rows name the expense. A repeated guest is refused by name, and a member's name needs a confirmation. |
