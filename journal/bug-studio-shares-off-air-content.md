# A shared screen showed the studio's off-air guest, messages and questions

A model that tested the pages found it, with Chromium's own picker on Xvfb. The audience saw the guest's face and name for 0.1 to 0.5 s at the start of a share,
and a guest read all questions while a broadcast was only announced.

The studio hid a list of elements, only while live, and only after the capture had opened. Its test painted a fake screen, which cannot show the page.

The studio now uses the pages' common mechanism in `player/src/media/exposure.js`, which hides everything that is not marked, before the picker opens.
It marks the broadcast's panel, the guest's buttons and state, the connection's health, and the texts once the audience has them. The audience's figures stay hidden,
since no subscriber can learn them otherwise. A shown question is public, so it gets a row of its own with **Hide**. Before, the only button left was "Remove all listed".

The first test of `player/tests/studio-guest.test.js` captures a real display, and examines every picture at a guest and at a subscriber.
