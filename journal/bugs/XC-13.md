# XC-13: a start-first version that kept crashing was never rolled back

**Found by** a model tester, in release 0.6.0.

**How it showed.** A program crashed after 11 s of work, every time. Each crash started a control, which was stopped again 10 s after the replica was back.

**Cause.** One test of crashes called the control, and a narrower one convicted.

**Fix.** The control stays for the next crash, and convicts if it was spared that. See [one verdict](../one-verdict.md).

**Tests.** `verdicts::a_version_that_crashes_after_each_spell_of_work_loses_to_its_control`, and `a_blip_beside_a_control_is_no_further_crash` for the good case.

**Cost.** The rollback comes at the third or fourth crash, and at the second for a job with no control. The ledger keeps each replica's last life, from cluster version 4.
