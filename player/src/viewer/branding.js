// Loads the site's settings, and gives the page the organization's name, logo, colors and language.

/** @import { Settings } from "./settings.js" */

import { getElement, setShown, setText } from "../dom.js";
import { fetchFile } from "../site.js";
import { parseSettings } from "./settings.js";
import { ENGLISH_TEXTS, getText, setLanguage } from "./texts.js";

export async function loadSettings() {
  return parseSettings(new TextDecoder().decode(await fetchFile("settings.json")), {
    siteUrl: new URL("..", import.meta.url).href,
    textIds: Object.keys(ENGLISH_TEXTS),
    isColor: (color) => CSS.supports("color", color),
  });
}

/**
 * Shows `settings`, and names their `errors` in the details.
 * @param {Settings} settings
 * @param {string[]} errors
 */
export async function applyBranding(settings, errors) {
  for (const [name, color] of Object.entries(settings.colors)) {
    document.documentElement.style.setProperty(`--${name}`, color);
  }
  setText("site-name", settings.name);
  if (settings.logo) {
    const logo = getElement("logo", HTMLImageElement);
    logo.onload = () => (logo.hidden = false);
    logo.src = getElement("icon", HTMLLinkElement).href = settings.logo;
  }
  getElement("renew", HTMLAnchorElement).href = settings.renewUrl;
  if (!(await setLanguage(settings.language, settings.texts))) {
    errors.push(`language: the player has no translation for "${settings.language}", so supply one in texts`);
  }
  // The broadcast's title is confidential, and the browser's history would keep it.
  document.title = settings.name || getText("page-title");
  errors.forEach((error) => console.error(`settings.json: ${error}`));
  setText("settings-errors", errors.map((error) => `settings.json: ${error}`).join("\n"));
  setShown("settings-errors", errors.length > 0);
}
