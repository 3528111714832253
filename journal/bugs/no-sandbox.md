# Programs could change the worker's files and kill its processes

Recorded by the project.

**Cause.** A program runs as the worker's user, and its Landlock ruleset denied only reads of secrets.

**Fix.** A second ruleset (`ProtectedFiles`) denies changes of the installation, the JDK, the credentials and the data directory, except the replica's own directory, and signals to other replicas and the worker. Landlock denies tracing them already.

Rejected: allowing only `HOME` and `TMPDIR`. Libraries with a fixed path in `/tmp` would then fail on every worker. Signals are denied only on kernels that exempt the threads of one process, because the JVM signals its own threads.

**Still open.** Landlock has no right for `chmod`. A hostile program can also read other models' files, use the network, and trace the thread of its supervisor that started it. Closing those needs another user or a container for each model, which an unprivileged worker cannot rely on.

**Cost.** Landlock's rules cover whole trees, so a program cannot create an entry directly in a directory above a protected one. That broke a program which kept a log beside its cluster in `/tmp`, so `/tmp` and `/dev` are exempt, and a pool there is not protected.

**Test.** `ProgramSandboxTest`; `programCannotChangeThePermissionsOfTheWorkersFiles` is expected to fail.
