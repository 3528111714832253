# Refusals of a gateway that is cut off or recovering

## The problem

Clients fail over on 503, but take 429 as the pool's answer. The independent check saw a gateway refuse critical requests
with 429 for about 0.4 s after a partition healed, because its lease returns before its worker links do.

## Options

| Option | Verdict |
|---|---|
| Not ready until the links are back, as after a start | Not built. When most workers die, every gateway would leave its load balancer, and the rest would get no traffic |
| Let critical requests wait for the links | Not built. The wait is longer than their deadline |
| A new reason | Not built. Released clients would not fail over on it |
| **Serve what can be served, and turn a critical request's refusal into `POLICY_STALE`** | Chosen |

The first version did so only while links to more than half of the workers were missing, and for 1 s after that. The
black-box check, with a new rule against 429 in the 2 s after a gateway's recovery, then found two more causes:

- After a pause of 6 s, the queued requests exhausted the model's quota at that gateway: 27 got `QUOTA_EXCEEDED`, two of
  them new. A gateway cannot see how long a request lay in a socket.
- An isolated gateway whose links had not timed out yet gave 14 `NO_CAPACITY` replies for "busy" replicas.

So the rule also applies for 1 s after a pause of 1 s or more, and after 0.5 s without a message from the leader or any
gateway. Shorter pauses do not count, or an overloaded gateway would pass its overload on. Non-critical requests keep
their reasons; [gateway-selection.md](gateway-selection.md) has how callers fail over on those.
