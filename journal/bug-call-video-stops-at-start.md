# Lost reports stopped a call's new video

A model that reviewed the failover code traced this regression of 0.4.0.

**How it showed.** Calls at 20% loss lacked up to 0.8% of their video without any fault. `scenarios/call-video-start.toml` missed its bound of 99.95% on 20 of 20 seeds.

**Cause.** New video stops if no report covers it for 550 ms plus a round trip, which [protects the audio of narrow links](narrow-calls.md). The link asks for reports from 200 ms on, and the peer
sends one every 120 ms. So three lost datagrams stopped the video, which then needed a probe and a keyframe. Every failover starts such a period again.

**Fix.** From 350 ms on, the link also pings for two copies of a report. Behind a queue, those answers cover old packets too, so the stop still follows. The same 20 seeds pass, with at least 99.969%.

**Rejected without a trial.** Disarming the stop after the first sample without a queue. A token bucket passes the first second of video without one.

**Test.** `call_video_start_passes_on_4_seeds`.
