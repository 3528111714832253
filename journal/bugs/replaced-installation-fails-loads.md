# Replacing the installation under a running worker failed its loads

**Found by** a model-run black-box test of the upgrade from 0.3.0. After `/opt/modelpool` was replaced, the workers that had not yet restarted failed every load of a program, and 87 of 524 critical requests got 429. With a directory of its own, 0 of 304 did.

**Cause.** A worker starts each model from the paths of its jars, and the manual installed every release at one path.

**Fix.** The failing code is that of 0.3.0, so only the procedure can change. Each release has its own directory, and `/opt/modelpool` is a symbolic link, which the launch script resolves. The changelog has the step.

**Test.** None.
