# Retransmission, block coding or a sliding window

**Decision:** block coding with immediate repair requests. A sliding window has a shorter delay tail, but its repair
symbols cannot all be shared between viewers, and block coding meets the bounds with less machinery.

## Problem

At 20% loss each way and an 80 ms round trip, a viewer must get a p99 delay of 500 ms for at most 1.5 times the media
bytes, in few sends. Headers and the lost bytes alone take 1.33 times.

## Method

**All figures are modelled.** `experiments/repair` implements the three schemes, which encode, decode and compare real
bytes, over the product's link model on virtual time. It is not the product's transport: both ends know the true loss
rate and round trip, there is no deadline or congestion control, and all datagrams of one millisecond count as one send.
Each row is one hop, 3 seeds of 20 viewers for 60 s, with the same 1,232 kbit/s traffic in a batch every 100 ms. Delay
runs from capture to in-order release, so it includes batching. Feedback includes a report at least every 250 ms.

- **retransmit:** the receiver names the lost symbols, and the sender repeats each once or twice.
- **block, t:** the first burst fails to decode with probability at most t. A request asks for n more symbols, is sent
  twice, and its reply fails with probability at most 0.1.
- **sliding, f:** random linear combinations of the last 300 ms, f times as many as the mean loss consumes, with the
  same requests.

`cargo run --release -p experiment-repair -- schemes`

| Link | Scheme | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- |
| 5%, 30 ms | retransmit once | 1.118 | 90 | 192/193/193 | 15.3 | 12.2 |
| 5%, 30 ms | retransmit twice | 1.169 | 90 | 166/166/166 | 15.0 | 11.5 |
| 5%, 30 ms | block, 0.3 | 1.161 | 86 | 161/163/162 | 11.6 | 6.4 |
| 5%, 30 ms | block, 0.1 | 1.227 | 86 | 144/144/146 | 10.4 | 4.6 |
| 5%, 30 ms | sliding, 1.25 | 1.155 | 86 | 189/190/190 | 12.2 | 7.2 |
| 5%, 30 ms | sliding, 1.6 | 1.168 | 86 | 165/167/166 | 11.5 | 6.2 |
| 15%, 60 ms | retransmit once | 1.249 | 189 | 406/421/410 | 21.8 | 24.6 |
| 15%, 60 ms | retransmit twice | 1.387 | 171 | 301/302/301 | 19.2 | 19.2 |
| 15%, 60 ms | block, 0.3 | 1.352 | 109 | 233/239/235 | 12.2 | 7.3 |
| 15%, 60 ms | block, 0.1 | 1.426 | 106 | 217/215/216 | 10.8 | 5.2 |
| 15%, 60 ms | sliding, 1.25 | 1.350 | 110 | 230/229/230 | 12.4 | 7.6 |
| 15%, 60 ms | sliding, 1.6 | 1.393 | 106 | 221/219/220 | 11.3 | 6.0 |
| 20%, 80 ms | retransmit once | 1.327 | 269 | 624/598/610 | 24.0 | 31.0 |
| 20%, 80 ms | retransmit twice | 1.504 | 211 | 411/412/408 | 20.0 | 22.0 |
| 20%, 80 ms | block, 0.3 | 1.453 | 120 | 323/325/318 | 12.3 | 7.7 |
| 20%, 80 ms | block, 0.1 | 1.561 | 116 | 255/252/250 | 10.7 | 5.1 |
| 20%, 80 ms | sliding, 1.25 | 1.456 | 120 | 265/263/260 | 12.3 | 7.6 |
| 20%, 80 ms | sliding, 1.6 | 1.521 | 116 | 249/249/249 | 11.1 | 5.8 |
| 20%, bursts of 4 | retransmit once | 1.327 | 215 | 776/719/787 | 18.7 | 22.2 |
| 20%, bursts of 4 | retransmit twice | 1.527 | 197 | 656/617/657 | 17.2 | 18.6 |
| 20%, bursts of 4 | block, 0.3 | 1.561 | 140 | 634/589/627 | 13.6 | 11.0 |
| 20%, bursts of 4 | block, 0.1 | 1.657 | 120 | 656/564/597 | 12.5 | 8.9 |
| 20%, bursts of 4 | sliding, 1.25 | 1.542 | 140 | 502/460/480 | 12.9 | 9.6 |
| 20%, bursts of 4 | sliding, 1.6 | 1.603 | 120 | 440/416/426 | 12.3 | 8.3 |
| 20%, outages of 30 ms | retransmit once | 1.326 | 140 | 648/634/625 | 11.9 | 7.4 |
| 20%, outages of 30 ms | retransmit twice | 1.595 | 140 | 619/604/652 | 11.9 | 7.4 |
| 20%, outages of 30 ms | block, 0.3 | 1.785 | 140 | 640/646/639 | 12.0 | 7.5 |
| 20%, outages of 30 ms | block, 0.1 | 1.924 | 140 | 625/624/654 | 11.9 | 7.4 |
| 20%, outages of 30 ms | sliding, 1.25 | 1.676 | 140 | 640/610/620 | 11.8 | 7.3 |
| 20%, outages of 30 ms | sliding, 1.6 | 1.747 | 140 | 625/618/598 | 11.8 | 7.3 |
| 20%, 200 ms | retransmit once | 1.326 | 604 | 1294/1329/1216 | 24.8 | 31.1 |
| 20%, 200 ms | retransmit twice | 1.503 | 406 | 833/861/851 | 20.5 | 22.0 |
| 20%, 200 ms | block, 0.3 | 1.452 | 209 | 636/639/629 | 12.4 | 7.7 |
| 20%, 200 ms | block, 0.1 | 1.561 | 176 | 501/494/462 | 10.7 | 5.1 |
| 20%, 200 ms | sliding, 1.25 | 1.455 | 190 | 439/440/440 | 12.4 | 7.6 |
| 20%, 200 ms | sliding, 1.6 | 1.521 | 176 | 404/404/402 | 11.2 | 5.8 |

- Retransmission has the fewest bytes, but misses the delay bound at 20%. Sent twice it misses the byte bound. Either
  way it takes 1.6 to 2 times the sends and 3 to 4 times the feedback of block coding.
- At 20% and equal bytes the sliding window's p99 is 60 ms lower, and 140 to 200 ms lower with bursts or a long round
  trip, because the next batch repairs this one without a request. At 5% and 15% it gains nothing. Its replies cover a
  window that is particular to one viewer, so the relay would encode for each viewer, and its receiver needs Gaussian
  elimination, which makes skipping a gap harder. Its CPU cost was not measured. It is the option to revisit for long
  round trips and for calls ([send-interval.md](send-interval.md)).
- No scheme meets both bounds under bursty 20% loss. An outage in time removes a whole batch with its repair symbols,
  so proactive repair sized for independent loss is pure waste there: 1.79 against 1.33 for the same delay.

## Parameters of block coding

`cargo run --release -p experiment-repair -- policies`, at 20% and 80 ms. A first target of 1 means no proactive repair.

| First target | Reply target | Copies | Reply | Wire ratio | p50 ms | p99 ms (3 seeds) | Sends/s | Feedback/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3 | 2 | at once | 1.364 | 219 | 534/514/516 | 20.9 | 24.0 |
| 1 | 0.1 | 1 | at once | 1.427 | 220 | 527/526/508 | 19.3 | 12.6 |
| 1 | 0.1 | 2 | at once | 1.428 | 208 | 368/371/372 | 19.5 | 20.9 |
| 1 | 0.1 | 3 | at once | 1.427 | 207 | 357/359/359 | 19.6 | 30.5 |
| 1 | 0.03 | 2 | at once | 1.490 | 206 | 358/355/356 | 19.2 | 20.2 |
| 1 | 0.03 | 2 | with next batch | 1.655 | 239 | 440/440/440 | 10.0 | 27.3 |
| 0.5 | 0.3 | 2 | at once | 1.387 | 149 | 469/476/460 | 14.9 | 12.3 |
| 0.5 | 0.1 | 1 | at once | 1.415 | 149 | 454/450/444 | 14.2 | 7.1 |
| 0.5 | 0.1 | 2 | at once | 1.415 | 148 | 349/349/341 | 14.2 | 11.0 |
| 0.5 | 0.1 | 3 | at once | 1.414 | 148 | 329/331/323 | 14.2 | 15.0 |
| 0.5 | 0.03 | 2 | at once | 1.438 | 148 | 331/332/321 | 14.1 | 10.7 |
| 0.5 | 0.03 | 2 | with next batch | 1.497 | 173 | 415/415/400 | 10.0 | 14.2 |
| 0.3 | 0.3 | 2 | at once | 1.438 | 120 | 412/421/420 | 12.7 | 8.5 |
| 0.3 | 0.1 | 1 | at once | 1.453 | 120 | 420/403/396 | 12.3 | 5.6 |
| 0.3 | 0.1 | 2 | at once | 1.453 | 120 | 323/325/318 | 12.3 | 7.7 |
| 0.3 | 0.1 | 3 | at once | 1.453 | 120 | 292/296/289 | 12.3 | 10.0 |
| 0.3 | 0.03 | 2 | at once | 1.465 | 120 | 299/299/285 | 12.3 | 7.6 |
| 0.3 | 0.03 | 2 | with next batch | 1.497 | 120 | 377/377/355 | 10.0 | 9.6 |
| 0.2 | 0.3 | 2 | at once | 1.486 | 116 | 371/367/366 | 11.7 | 6.7 |
| 0.2 | 0.1 | 1 | at once | 1.494 | 116 | 365/362/355 | 11.4 | 5.0 |
| 0.2 | 0.1 | 2 | at once | 1.494 | 116 | 307/287/288 | 11.4 | 6.3 |
| 0.2 | 0.1 | 3 | at once | 1.494 | 116 | 265/265/263 | 11.4 | 7.6 |
| 0.2 | 0.03 | 2 | at once | 1.502 | 116 | 262/264/257 | 11.4 | 6.2 |
| 0.2 | 0.03 | 2 | with next batch | 1.522 | 119 | 349/349/347 | 10.0 | 7.4 |
| 0.1 | 0.3 | 2 | at once | 1.557 | 116 | 339/330/334 | 10.8 | 5.3 |
| 0.1 | 0.1 | 1 | at once | 1.561 | 116 | 327/342/318 | 10.7 | 4.5 |
| 0.1 | 0.1 | 2 | at once | 1.561 | 116 | 255/252/250 | 10.7 | 5.1 |
| 0.1 | 0.1 | 3 | at once | 1.561 | 116 | 249/248/249 | 10.7 | 5.8 |
| 0.1 | 0.03 | 2 | at once | 1.565 | 116 | 251/248/245 | 10.7 | 5.1 |
| 0.1 | 0.03 | 2 | with next batch | 1.575 | 116 | 339/338/336 | 10.0 | 5.7 |

- Redundancy is cheap in replies and expensive in first bursts. Lowering the reply target from 0.3 to 0.03 takes 125 ms
  off the p99 for 0.03 of wire ratio. Lowering the first target from 0.3 to 0.1 takes about 70 ms off for 0.11.
- A second copy of each request takes 85 ms off, and a third 30 ms.
- Holding replies for the next batch saves 2.3 sends a second and costs 75 ms. A longer interval saves more for less.
- Wrong guess: that no proactive repair would give the fewest bytes. With a reply target of 0.1 it needs more (1.428)
  than a first target of 0.5 (1.415), because every block then pays for a reply's margin.
