# A planned move froze the picture

**Found by** `joiners_that_try_a_second_relay_get_one_rendition_from_both`. A change of timing made relays rebalance viewers at a keyframe on three of its seeds.

**Cause.** The old relay had just switched the viewer up, and the new one sent the earlier rendition. The viewer held those bundles for the old relay's copies.
But a bundle of 20 ms often has audio and no picture. Such a bundle was not held, and released all earlier ones, whose pictures the viewer could not decode.

**Fix.** A bundle without video waits behind a held bundle of another rendition.

**Test.** That test. Its 20 seeds are within the bound of 0.1% frozen time. It is still an expected failure at its last assertion:
on two seeds the verdict counts the second rendition of pictures that a moving viewer has decoded as undecoded. Of the next 20, two froze for 0.13%; they were not traced.

**Cost.** During such a move, all audio has the delay of the old relay.
