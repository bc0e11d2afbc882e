# Layers, and one signature for a batch

## Problem

Version 1 signed every bundle separately, and replaced an omitted frame by its 32-byte hash. Short bundles, which low
delay needs, would have cost a viewer 80 signature checks a second, and a thin link more header than audio.
Renditions would have added a hash for every frame that a viewer does not get.

## Options

| Option | Why not |
| --- | --- |
| A `previous` hash in each bundle, so that the newest signature covers its predecessors; merging only for viewers | Two mechanisms. 32 more bytes in each bundle, and a parent could damage an inner signature unless the chain covered those too. Not built |
| **A hash chain for each layer, and merging on every link** | Chosen |

With merging everywhere, no inner signature exists. The cost is that a relay cannot split what its parent merged. So a
keyframe always starts a bundle, and bundles that arrived over 400 ms apart are not merged.

## What it needed beyond the plan

- The signature fixes the order of frames only within a layer. A parent could put video before earlier audio, and an
  honest child would forward a bundle whose audio the viewer drops as a duplicate. Receivers sort by counter.
- Gaps come from each layer's signed frame count. After a video frame every rendition counts as up to date, because the
  renditions of a picture share a bundle. So a switch reports no gap.
- The plaintext stores the payload's length instead of the padding's. With a varint for the padding, some total lengths
  cannot be reached, and constant-size audio would have leaked a byte.

## A second backend

The WebAssembly backend is tested against the native one on the same valid and invalid inputs. That found one
difference: ed25519-dalek accepts a non-canonical public key that aws-lc rejects. The portable backend now rejects it.

## What real runs found

- **Alternating renditions.** During a trial each relay switched up at another keyframe, and the viewer took whichever bundle came
  first: one real `watch` alternated for 3 s. A viewer with two subscriptions now limits both to the rendition that it plays. With a
  relay at 24% loss and 60 joiners, 20 simulated seeds had 16 switches without a keyframe instead of 116. The rest are switches that cross the
  limit in flight. Their bundles therefore wait for the other relay's copy. Subscribing again had no effect, because a relay ignores it.
- **A gap in a joiner's audio.** On a link too narrow for the video, the feed sent the keyframe's bundle and skipped to the live position, so
  the audio in that bundle was followed by a gap. 4 of 40 real joiners at 600 kbit/s lost 2 s; none does since the feed skips only the video.
  The testbed missed it, because it counts only frames that were captured after the first one arrived.
