// Every text of the page by its ID, in the site's language. `languages/` has the translations.

import { STATE_TEXTS } from "../states.js";

export const TRANSLATED_LANGUAGES = ["de", "es", "fr"];
const RIGHT_TO_LEFT_SCRIPTS = ["Arab", "Hebr", "Syrc", "Thaa"];

/** @type {Record<string, string>} A state's name is the ID of its heading, and `NAME.detail` that of its explanation. */
export const ENGLISH_TEXTS = {
  ...Object.fromEntries(
    Object.entries(STATE_TEXTS).flatMap(([name, [heading, explanation]]) => [
      [name, heading],
      ...(explanation ? [[`${name}.detail`, explanation]] : []),
    ]),
  ),
  "page-title": "Live broadcast",
  "picture-label": "The broadcast's video",
  "start-time": "Starts {time}.",
  "video-format": "Its format is {format}.",
  "audio-format": "This browser cannot play the sound. Its format is {format}.",
  "ticket-label": "Link or ticket",
  watch: "Watch",
  renew: "Renew your membership",
  unblock: "Turn on sound",
  mute: "Mute",
  unmute: "Unmute",
  volume: "Volume",
  quality: "Quality",
  "quality.automatic": "Automatic",
  "quality.high": "High",
  "quality.medium": "Medium",
  "quality.low": "Low",
  "quality.none": "Audio only",
  "full-screen": "Full screen",
  "exit-full-screen": "Exit full screen",
  captions: "Captions",
  ask: "Ask",
  send: "Send",
  "question-label": "Your question",
  "shown-question": "A subscriber asks",
  "question.hint": "The editor gets it with your pseudonym, and may show it to everyone.",
  "question.sending": "Sending your question. Keep this page open.",
  "question.queued": "Your question is in the queue.",
  "question.received": "The editor has received your question.",
  "question.too-frequent": "Not sent. Wait 10 seconds after your last question was received.",
  "question.muted": "Not sent. The editor has turned off your questions.",
  "question.closed": "Not sent. Questions are closed.",
  "question.invalid": "Not sent. Write 1 to 300 characters.",
  privacy: "End-to-end encrypted. Your link is personal: anyone who has it can watch as you.",
  details: "Details",
  "details.connection": "Connection",
  "details.relay": "{carrier} to relay {relay}",
  "details.picture": "Picture",
  "details.no-picture": "None",
  "details.frames": "Frames",
  "details.counts": "{received} received, {missing} missing, {errors} decoder errors",
  "details.keys": "Keys",
  "details.shortcuts": "M mute, F full screen, C captions, ↑ ↓ volume",
};

let texts = ENGLISH_TEXTS;

/**
 * Returns the text `id`, with `values` in its placeholders, or an empty one if there is none.
 * @param {string} id
 * @param {Record<string, string | number>} [values]
 */
export function getText(id, values = {}) {
  return (texts[id] ?? "").replace(/\{(\w+)\}/g, (placeholder, name) => String(values[name] ?? placeholder));
}

/** Writes the texts that the attributes `data-text` and `data-label` name. */
export function translatePage() {
  for (const element of document.querySelectorAll("[data-text]")) {
    element.textContent = getText(element.getAttribute("data-text") ?? "");
  }
  for (const element of document.querySelectorAll("[data-label]")) {
    element.setAttribute("aria-label", getText(element.getAttribute("data-label") ?? ""));
  }
}

/**
 * Translates the page, and returns whether the player or `replacements` have any text in `languageTag`.
 * @param {string} languageTag
 * @param {Record<string, string>} replacements
 */
export async function setLanguage(languageTag, replacements) {
  const { language, script } = new Intl.Locale(languageTag).maximize();
  const module = TRANSLATED_LANGUAGES.includes(language)
    ? await import(`./languages/${language}.js`).catch(() => undefined)
    : undefined;
  texts = { ...ENGLISH_TEXTS, ...module?.default, ...replacements };
  const hasTexts = language === "en" || Boolean(module) || Object.keys(replacements).length > 0;
  if (hasTexts) {
    document.documentElement.lang = languageTag;
    document.documentElement.dir = RIGHT_TO_LEFT_SCRIPTS.includes(script ?? "") ? "rtl" : "ltr";
  }
  translatePage();
  return hasTexts;
}
