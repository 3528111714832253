# A leader that reaches few nodes

## Problem

With a wrong firewall rule on one machine, a leader reached its followers and no worker or gateway. Raft kept it, so nothing was replaced and no change was acknowledged until the network was repaired.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Step down without a majority of the gateways | If the gateways are really down, the leadership rotates for ever, and each election makes every worker connect again. It also misses a leader that reaches only the gateways |
| Every node keeps a link to every controller | Exact, but multiplies the links and handshakes of a large pool by three or five, for a rare fault |
| Followers count the nodes that keep asking them for the leader (**chosen**) | Those calls exist already. Dead nodes call nobody, so they never cause a handover |

A follower cannot know whether the leader's own nodes would reach it. Handing over only if its callers outnumber the leader's nodes never errs, but leaves a leader that has lost a third of the pool. So a follower is assumed to reach them all until it has led and handed over, and is then judged by what it reached. That memory ends 60 s after the last node has looked for a leader, and not after a fixed time, which would repeat the trial for as long as the fault lasts.

A new leader of thousands of workers is still admitting them for some seconds, and looks worse than its followers. It therefore never hands over while its own reach grows.

`HandoverRuleTest` tries every pattern of reachability between three controllers and four nodes: the leadership moves at most four times (each follower is tried, and each trial undone), and then rests.

With real processes, in one run, a leader was cut off from three gateways and three workers, and a model's only worker was killed 3 s later. The leadership moved, and the model's last miss was 10.2 s after the kill.

**Limit.** A node counts as reached if its messages arrive. A leader whose links lose only large packets keeps leading.
