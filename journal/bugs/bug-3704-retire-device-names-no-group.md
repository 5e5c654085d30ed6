# Bug 3704: `retire-device` did not name a group that cannot move

- **Found by** a tester, a model, as a lead.
- **Symptom.** A device that has just become a group's only voter keeps that group, as documented. The command printed the same sentence whether or not that had happened.
- **Fix.** It prints one line with the name and id of each such group.
- **Test.** `retire_device_keeps_a_group_of_which_it_is_the_only_voter`.
