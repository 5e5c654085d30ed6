# Bug 126: after a dissolution the quota discarded the only copy of the log

- **Found by** the core tester, a model.
- **Symptom.** The only holder discarded the log while two newcomers fetched it. One lacked 7,330 of 16,014 entries for good.
- **Cause.** Only a leaver's unconfirmed handover protected a log, and only until that leaver saw the dissolution.
- **Fix.** A dissolved member also keeps its log until it has served no request for 32 s, and an unconfirmed handover outlasts a dissolution.
- **Rejected.** A handover by every dissolved member. Two members would confirm each other and both discard, and one that has gone home could never discard.
- **Limit.** A member that is absent at that time may later find the log on no other. It keeps its own entries and the statement.
- **Test.** `dissolved_member_keeps_its_log_while_another_fetches_it`.
