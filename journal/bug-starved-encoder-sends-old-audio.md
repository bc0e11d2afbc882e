# A starved page sent audio that was up to a minute old

**Found by** a model developer, who ran a studio, its guest and a player on one core beside 15 to 100 busy processes.

**How it showed.** The studio's audio encoder had 1,316 packets waiting, and the guest's 744, which is 26 s and 15 s. After the heaviest load, the player got 2,967 packets in 4 s. No age check refused them.

**Cause.** The audio thread captures in real time, but Chromium's encoder needs a change of thread for each packet. Its queue had no limit, and a frame's age counts from when it is sealed.
Video was not affected, since no picture is captured while its encoder is busy.

**Fix.** An encoder that has 50 packets, 1 s, drops them and continues with the newest.

**Cost.** A worker that stalls for over 1 s while the audio thread runs loses the sound of that time, which it had sent late.

**Test.** "an audio encoder that falls over 1 s behind…" in `encoders.test.js`.
