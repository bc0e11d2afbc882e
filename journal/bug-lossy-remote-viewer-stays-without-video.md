# A remote viewer with a lossy link stayed without video

**Found by** a model that traced a failure of `viewers_without_video_return_to_their_restarted_zone`, after other changes had reshuffled its seeds.

**How it showed.** In `dead-zone.toml`, single viewers still had only audio 12 s after their zone's relays had returned. Each started a trial at home twice a second, and closed it again.

**Cause.** A viewer without video moves home as soon as its trial has caught up. That rule read the link's degradation, which has one reason, and heavy loss precedes a missing layer.
The overflow of the zone's link had left some viewers with the reason `Loss`, so the rule never applied to them.

**Fix.** The rule reads the lasting defect itself (`LinkMonitor::lacks_layer`). On eight seeds, the video that is frozen 8 s after the return fell from a mean of 0.8% to 0.05%.

**Test.** The one above: its seed 1 had 1.2% frozen against a bound of 1%, and now has none.
