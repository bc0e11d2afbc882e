# Where the time goes

**The question for many machines.** In which phases of `browser-night` at full size do clients wait longer than the network requires, for what, and why are the last zones last?
One machine of 32 cores holds a fifth of it, because the generator needs about 90 cores for the whole. A fifth has no deep relay tree, no distributor with 10,000 viewers, and only four zones to form a tail.
The smallest layout that [has given valid timings](browser-night.md#with-a-separate-control-plane) is 30 zones of 8 vCPUs, with small machines for the control plane and the publisher.
