# Firefox opened a source's file at Save

**Found by** a model that tested the clients.

**How it showed.** With Firefox's default settings, Save opened a PDF, WebP or AVIF file in a new tab.

**Cause.** The page gives a file the type `application/octet-stream`, but Firefox chooses its action by the name's extension.

**Fix.** In Firefox, such a name gets the suffix `.untrusted`, and the page says so. An action that a user has set for another type is beyond the page.

**Test.** `firefox.test.js` checks the name. It cannot check the tab, because Puppeteer changes the download settings.
