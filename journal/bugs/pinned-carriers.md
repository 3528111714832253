# A restarted store never answered

**Symptom.** A store on 2 CPUs was killed and restarted while three workers fetched from it. It listened, but answered no request
or health check again, and logged nothing. Cold models got `MODEL_LOADING`, and changes with a new digest got 503.

**Cause.** In Java 25, a virtual thread that loads a class has a native frame on its stack, so it keeps its carrier thread while
it waits for a monitor. The store has a virtual thread for each connection, and had one carrier for each CPU. The dump showed a cycle:

1. Both carriers ran virtual threads that were loading classes and waited for the monitor of a `JarFile`.
2. The scrubber held that monitor, and waited for the monitor of the JDK's `Cleaner`.
3. That one was free, but the JVM had chosen an unmounted virtual thread as its next owner, and no carrier was left to run it.

The event loop then needed a class from the same file. `jstack` reports no deadlock; `jcmd PID Thread.dump_to_file` shows the third
thread. A controller has the same exposure on every machine, because `-XX:ActiveProcessorCount=2` gave it two carriers.

**Fix.** The store may have 256 carriers and the controller 64. The JDK starts them on demand. A small program that builds this
cycle hung with 2 carriers and 12 loading threads, and with 16 and 40. It finished with 16 and 12, and with 256 and 200.

The cycle remains possible if that many virtual threads load classes at once while the monitor changes its owner. A platform thread
for each connection would exclude it, but a store may have thousands of idle connections. The controller's number is lower because
its virtual threads compute, and compete with the event loop.

**Test.** `CarrierThreadsTest` starts a JVM with each role's options, and runs a virtual thread while 32 others wait in a class loader. With 64 others under the controller's options,
`virtualThreadRunsWhileOthersWaitInClassLoadersOnEveryCarrier` is expected to fail.
