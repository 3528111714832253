# A controller that restarts while another is absent waits indefinitely

**Status: open.** Known from the design of the recovery (`controller-recovery.md`).

**Symptom.** One of three controllers is down, and a second restarts; or all restart while `--peers` lists one that is gone. Serving continues, but no change is possible until the absent one returns or an operator acts.

**Cause.** A restarted controller cannot tell whether its disk is current. Suppose that it and the absent one acknowledged a change that the third missed, and that it then returned with an older disk. The two that answer see exactly what they see after a harmless restart. So no rule among the controllers can start in one case and wait in the other. The same holds for an absent peer that may be a member of a later epoch.

**Options.** Trusting the disk loses that change. A majority of the gateways can tell the two cases apart, and `snapshot restore --force` uses that proof. Running it without an operator was not built: a controller on each side of a partition could then begin an epoch, and a gateway's policy would be adopted unreviewed.

**Test.** `RecoveryRuleTest.restartedMemberCompletesAMajorityWhileAnotherIsAbsent`, expected to fail.
