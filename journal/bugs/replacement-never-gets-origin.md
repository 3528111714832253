# The replacement of the only controller never received the policy

**Found by** a model-run black-box test of the controllers.

**Symptom.** After the documented steps, neither the old nor the new controller served.

**Cause.** A controller polled only its `--peers` and the new group's members. Neither included the retired controller, which alone had the origin.

**Fix.** A retired controller sends the origin to the members that lack it, until it has seen the group run.

**Cost.** None. Both controllers need the fix.

**Test.** `MemberChangeTest.onlyControllerMayStopOnceItsReplacementIsAcknowledged`.
