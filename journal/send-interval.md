# Send interval and block length

**Finding:** a broadcast viewer should get the longest interval that its delay bound allows. Calls should send at once.
The interval has since come to follow the worker's load: see [controller.md](controller.md).

## Problem

A batch is one block and one send. A longer interval means fewer sends, fewer requests and longer blocks, which need
relatively less repair, but every frame waits for its batch.

**All figures are modelled**, for one hop with 20% loss and an 80 ms round trip, with the method and schemes of
[repair-schemes.md](repair-schemes.md).

## Broadcasts

`cargo run --release -p experiment-repair -- intervals broadcast`

| Interval ms | Scheme | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | Block(0.3) | 1.532 | 121 | 287/290/291 | 60.0 | 22.0 |
| 20 | Block(0.1) | 1.690 | 60 | 263/260/249 | 53.1 | 9.1 |
| 20 | Sliding(1.6) | 1.673 | 60 | 171/170/172 | 54.7 | 11.5 |
| 40 | Block(0.3) | 1.512 | 86 | 289/292/286 | 30.3 | 12.8 |
| 40 | Block(0.1) | 1.643 | 78 | 250/251/246 | 27.0 | 7.2 |
| 40 | Sliding(1.6) | 1.585 | 78 | 187/188/187 | 28.6 | 9.7 |
| 80 | Block(0.3) | 1.468 | 105 | 309/308/297 | 15.3 | 8.4 |
| 80 | Block(0.1) | 1.575 | 99 | 238/242/230 | 13.5 | 5.5 |
| 80 | Sliding(1.6) | 1.533 | 100 | 220/220/219 | 14.1 | 6.4 |
| 100 | Block(0.3) | 1.453 | 120 | 323/325/318 | 12.3 | 7.7 |
| 100 | Block(0.1) | 1.561 | 116 | 255/252/250 | 10.7 | 5.1 |
| 100 | Sliding(1.6) | 1.521 | 116 | 249/249/249 | 11.1 | 5.8 |
| 150 | Block(0.3) | 1.433 | 149 | 344/354/344 | 8.4 | 6.6 |
| 150 | Block(0.1) | 1.518 | 132 | 291/292/290 | 7.2 | 4.8 |
| 150 | Sliding(1.6) | 1.506 | 133 | 290/289/287 | 7.3 | 5.0 |
| 200 | Block(0.3) | 1.422 | 183 | 386/377/386 | 6.4 | 6.0 |
| 200 | Block(0.1) | 1.497 | 160 | 340/343/337 | 5.4 | 4.6 |
| 200 | Sliding(1.6) | 1.499 | 160 | 337/340/339 | 5.4 | 4.6 |

From 40 to 200 ms, `Block(0.3)` needs a fifth of the sends, half the feedback and 6% fewer bytes, for 95 ms more at both
p50 and p99. Below 80 ms no scheme here stays within 1.5 times the media bytes. The wrong guess was that the p99 grows
by the whole interval: it grows by 60% of it.

## Calls with video

`cargo run --release -p experiment-repair -- intervals video-call`. An interval of 1 ms sends each frame at once.

| Interval ms | Scheme | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Retransmission | 1.539 | 138 | 333/330/330 | 99.8 | 44.9 |
| 1 | Block(0.045) | 2.142 | 48 | 235/235/234 | 82.6 | 8.3 |
| 1 | Sliding(2.0) | 2.133 | 48 | 147/147/146 | 83.9 | 10.1 |
| 1 | Sliding(3.0) | 2.538 | 47 | 97/98/95 | 81.7 | 6.4 |
| 20 | Retransmission | 1.521 | 146 | 333/336/327 | 66.2 | 35.2 |
| 20 | Block(0.045) | 2.112 | 59 | 213/211/196 | 51.5 | 6.4 |
| 20 | Sliding(2.0) | 1.913 | 59 | 167/165/165 | 53.3 | 9.1 |
| 20 | Sliding(3.0) | 2.228 | 58 | 119/120/119 | 51.5 | 6.0 |
| 40 | Retransmission | 1.506 | 152 | 317/331/325 | 37.5 | 26.5 |
| 40 | Block(0.045) | 2.016 | 73 | 184/185/183 | 25.6 | 4.9 |
| 40 | Sliding(2.0) | 1.731 | 76 | 187/185/187 | 27.3 | 7.6 |
| 40 | Sliding(3.0) | 1.989 | 73 | 145/142/141 | 26.0 | 5.5 |
| 100 | Retransmission | 1.502 | 197 | 371/377/372 | 18.1 | 17.8 |
| 100 | Block(0.045) | 1.772 | 114 | 226/222/227 | 10.3 | 4.4 |
| 100 | Sliding(2.0) | 1.640 | 115 | 244/242/242 | 10.8 | 5.2 |
| 100 | Sliding(3.0) | 1.892 | 113 | 200/198/199 | 10.2 | 4.2 |
| 200 | Retransmission | 1.500 | 267 | 473/470/459 | 10.3 | 11.3 |
| 200 | Block(0.045) | 1.618 | 160 | 307/296/304 | 5.2 | 4.2 |
| 200 | Sliding(2.0) | 1.607 | 160 | 318/319/315 | 5.2 | 4.4 |
| 200 | Sliding(3.0) | 1.866 | 158 | 249/249/249 | 5.0 | 4.0 |

## Calls with audio only

`cargo run --release -p experiment-repair -- intervals audio-call`

| Interval ms | Scheme | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Retransmission | 2.533 | 115 | 290/297/292 | 58.2 | 18.0 |
| 1 | Block(0.045) | 3.724 | 47 | 234/231/245 | 52.0 | 7.1 |
| 1 | Sliding(2.0) | 2.876 | 47 | 171/174/173 | 52.4 | 7.8 |
| 1 | Sliding(3.0) | 3.243 | 47 | 145/144/145 | 51.5 | 6.1 |
| 20 | Retransmission | 2.533 | 125 | 300/307/302 | 58.2 | 18.0 |
| 20 | Block(0.045) | 3.724 | 57 | 244/241/255 | 52.0 | 7.1 |
| 20 | Sliding(2.0) | 2.875 | 57 | 181/184/183 | 52.4 | 7.8 |
| 20 | Sliding(3.0) | 3.243 | 57 | 155/154/155 | 51.5 | 6.1 |
| 40 | Retransmission | 2.217 | 102 | 328/333/327 | 29.2 | 10.5 |
| 40 | Block(0.045) | 3.268 | 72 | 224/239/229 | 26.0 | 5.5 |
| 40 | Sliding(2.0) | 2.528 | 74 | 233/233/231 | 26.3 | 5.9 |
| 40 | Sliding(3.0) | 2.854 | 72 | 200/200/200 | 25.8 | 5.2 |
| 100 | Retransmission | 2.031 | 120 | 458/464/467 | 11.6 | 6.5 |
| 100 | Block(0.045) | 2.991 | 98 | 328/325/324 | 10.4 | 4.6 |
| 100 | Sliding(2.0) | 2.318 | 111 | 364/351/350 | 10.5 | 4.8 |
| 100 | Sliding(3.0) | 2.614 | 99 | 330/328/330 | 10.3 | 4.5 |
| 200 | Retransmission | 1.974 | 193 | 730/735/766 | 5.8 | 5.3 |
| 200 | Block(0.045) | 2.901 | 154 | 506/503/506 | 5.2 | 4.3 |
| 200 | Sliding(2.0) | 2.249 | 160 | 549/542/557 | 5.3 | 4.4 |
| 200 | Sliding(3.0) | 2.541 | 157 | 517/515/522 | 5.2 | 4.3 |

A call crosses two such hops and needs a p50 of 150 ms. That excludes retransmission alone, where most frames wait
behind an earlier loss, and leaves little time for batching on either hop. With blocks of one or two symbols a
sliding window is clearly better: for audio, a p99 of 145 ms at 3.24 times the media bytes, against 235 ms at 3.72.
Calls still use block coding, so that there is one repair path. Their tail can be shortened with a lower failure
target, which costs little at 32 kbit/s.
