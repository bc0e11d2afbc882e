# Callers were told "declined" and "offline" when neither was true

A model that tested the pages found both.

| How it showed | Cause | Fix | Test in `player/tests` |
| --- | --- | --- | --- |
| A desk that was reloaded while it rang told the source "They have declined it" | Closing hung up, which declines an unanswered call | It leaves such a call without a word. The source rings again when the desk is back, and reads "offline" after 17 s | "a desk that is reloaded while it rings declines nobody" in `call-conversation.test.js` |
| After a reload, a studio's revoked guest read "The editor is offline", and waited with an open microphone | The studio listened only while it had a valid link | It also listens until its revoked links have expired | "a reloaded studio tells the holder of a revoked link so" in `studio-guest.test.js` |
