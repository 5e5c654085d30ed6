# Bug 2202: one staff device answered the challenge for another

- **Found by** the guards tester, a model, in release 0.5.0.
- **Symptom.** A till's answer with the field `exporter` of another device's older file counted as that device's. A ticket with 20.00 left got 50.00.
- **Cause.** The device signed only the log, which is equal on all staff. The vendor's key, which all share, signed the list of stalls and the challenge.
- **Fix.** The exporter countersigns both. [Settlement by obligation](../settlement-by-obligation.md) has the treatment of older files.
- **Test.** `till_cannot_answer_for_other_staff`.
- **Cost.** One signature per file. A vendor with several devices must upgrade them before a new challenge or a reissue.
