#!/usr/bin/env bash
# Runs the planner against simulated workers. JAVA_HOME must name a JDK 25.
#   run.sh reactions                                   packing and reaction times, in virtual time
#   run.sh zone-loss                                   when a critical reserve is restored after the loss of a zone, in virtual time
#   run.sh surge SLOWDOWN INVOICE_RATE                 when the loads of month-end are planned on 100 unequal machines
#   run.sh long-tail STARTS_PER_SECOND                 that scenario with every request; 0 is unlimited process starts
#   run.sh eviction                                    loads on skewed traces, beside LRU and the optimum
#   run.sh sessions WORKERS REPLICAS_PER_WORKER GATEWAYS MODELS SESSIONS_PER_SECOND REQUESTS_PER_SESSION
#                                                      cold starts through faults, and the leader's CPU time
#   run.sh rounds SCALE SMALL_MODELS PINNED_REPLICAS [UNRESERVED_MODELS]
#                                                      real time per round; scale 10 is 4,000 workers
set -euo pipefail
cd "$(dirname "$0")/../.."
case "${1:-}:$#" in
  reactions:1) class=ReactionBenchmark ;;
  zone-loss:1) class=ZoneLossBenchmark ;;
  surge:3) class=SurgeRun ;;
  long-tail:2) class=LongTailBenchmark ;;
  eviction:1) class=EvictionBenchmark ;;
  sessions:7) class=SessionBenchmark ;;
  rounds:[45]) class=PlannerBenchmark ;;
  *)
    echo "usage:" >&2
    grep '^#   ' benchmarks/placement/run.sh | cut -c 3- >&2
    exit 2
    ;;
esac
installation=$(bin/build)
mvn -q -B test-compile -pl core -am
exec "${JAVA_HOME:?must name a JDK 25}/bin/java" -Xms2g -XX:+AlwaysPreTouch --sun-misc-unsafe-memory-access=allow \
  -cp "core/target/test-classes:$installation/lib/*" "com.dinvale.modelpool.core.placement.$class" "${@:2}"
