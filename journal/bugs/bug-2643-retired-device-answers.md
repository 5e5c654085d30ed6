# Bug 2643: a retired device answered the challenge for its successor

- **Found by** the operator's tester, a model.
- **Symptom.** Only the old phone was collected, and the vendor was paid 5.00 of 35.00, with exit status 0.
- **Cause.** Nothing outside its groups recorded a retirement.
- **Fix.** A file in the state directory does. The device then signs no attestation, and offers a collector only the stalls that still run on it. A move back, or `confirm-device`, ends that.
- **Test.** `retired_device_signs_no_challenge_until_its_data_directory_moves_back`.
