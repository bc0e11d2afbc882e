# A native dialog stopped a page's video

A model that read the desk's code found it. The page captures each picture on its main thread, which `confirm` and `prompt` block. So the source saw no video while the reporter renamed or revoked an invite.
Lock did the same to a call or a broadcast, and a new link to a source's video.

**Fix.** `askQuestion` shows a modal `<dialog>`. Its action is a guarded button. The questions that name nobody stay visible while a screen is shared. The browser's own question before a reload still blocks the page.

Without a call, Revoke still uses the browser's dialog, which then stops no video. The worker rings behind it.

A dialog that is not modal lost: a source could ignore the question about a new link, and call the previous reporter.

**Test.** "the reporter's video continues while the desk asks a question" in `call-conversation.test.js`.
