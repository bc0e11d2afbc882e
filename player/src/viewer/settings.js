// The site's file `settings.json`: the organization's name, logo, colors and language, its zones, and who may embed the player.

/**
 * @typedef {object} Settings
 * @property {string} name
 * @property {string} logo A URL of this site, or empty.
 * @property {string} language
 * @property {Record<string, string>} colors
 * @property {Record<string, string>} texts
 * @property {string} renewUrl
 * @property {string[]} embedOrigins
 * @property {Record<string, string>} zones The zone of relays for a time zone, or for a region of them.
 */

const COLOR_NAMES = ["background", "text", "accent"];

/** @param {unknown} value */
function readString(value) {
  if (typeof value !== "string") {
    throw new Error(`expected a string, found ${JSON.stringify(value)}`);
  }
  return value.trim();
}

/**
 * @param {unknown} value
 * @returns {[string, unknown][]}
 */
function readEntries(value) {
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    throw new Error("expected an object");
  }
  return Object.entries(value);
}

/**
 * @param {unknown} value
 * @param {string[]} protocols
 * @param {string} [baseUrl]
 */
function readUrl(value, protocols, baseUrl) {
  const text = readString(value);
  const url = URL.canParse(text, baseUrl) ? new URL(text, baseUrl) : undefined;
  if (!url || !protocols.includes(url.protocol) || /\*|%2A/.test(url.host)) {
    throw new Error(`expected a URL with ${protocols.join(" or ")} and without a wildcard, found "${text}"`);
  }
  return url;
}

/**
 * Returns the settings in `text`, and a message for each value that was left out. An empty `text` is a missing file.
 * @param {string} text
 * @param {{ siteUrl: string, textIds: string[], isColor: (color: string) => boolean }} context
 */
export function parseSettings(text, { siteUrl, textIds, isColor }) {
  /** @type {Settings} */
  const settings = {
    name: "",
    logo: "",
    language: "en",
    colors: {},
    texts: {},
    renewUrl: "",
    embedOrigins: [],
    zones: {},
  };
  /** @type {string[]} */
  const errors = [];
  const collectError = (/** @type {string} */ prefix, /** @type {() => unknown} */ read) => {
    try {
      read();
    } catch (error) {
      errors.push(`${prefix}: ${error instanceof Error ? error.message : error}`);
    }
  };
  /** @type {Record<string, (value: unknown) => unknown>} */
  const readers = {
    name: (value) => (settings.name = readString(value)),
    language: (value) => (settings.language = new Intl.Locale(readString(value).replace("_", "-")).toString()),
    renewUrl: (value) => (settings.renewUrl = readUrl(value, ["https:", "http:", "mailto:"]).href),
    logo: (value) => {
      const url = readUrl(value, ["https:", "http:", "data:"], siteUrl);
      if (url.protocol !== "data:" && url.origin !== new URL(siteUrl).origin) {
        throw new Error("expected a file of this site, because the player loads nothing from elsewhere");
      }
      settings.logo = url.href;
    },
    embedOrigins: (value) => {
      for (const origin of [value].flat()) {
        collectError("embedOrigins", () => settings.embedOrigins.push(readUrl(origin, ["https:", "http:"]).origin));
      }
    },
    zones: (value) => {
      for (const [timeZone, zone] of readEntries(value)) {
        collectError(`zones.${timeZone}`, () => (settings.zones[timeZone.trim().toLowerCase()] = readString(zone)));
      }
    },
    colors: (value) => {
      for (const [name, color] of readEntries(value)) {
        if (COLOR_NAMES.includes(name) && typeof color === "string" && isColor(color)) {
          settings.colors[name] = color;
        } else {
          errors.push(`colors.${name}: expected a CSS color for one of ${COLOR_NAMES.join(", ")}`);
        }
      }
    },
    texts: (value) => {
      for (const [id, replacement] of readEntries(value)) {
        if (textIds.includes(id)) {
          collectError(`texts.${id}`, () => (settings.texts[id] = readString(replacement)));
        } else {
          errors.push(`texts.${id}: the player has no such text`);
        }
      }
    },
  };
  collectError("the file", () => {
    for (const [key, value] of readEntries(JSON.parse(text.trim() || "{}"))) {
      if (Object.hasOwn(readers, key)) {
        collectError(key, () => readers[key]?.(value));
      } else {
        errors.push(`${key}: expected one of ${Object.keys(readers).join(", ")}`);
      }
    }
  });
  return { settings, errors };
}

/**
 * Returns the zone of the longest entry that covers `timeZone`, such as "America/Sao_Paulo" before "America".
 * @param {Settings} settings
 * @param {string} timeZone
 */
export function findZone({ zones }, timeZone) {
  const parts = timeZone.toLowerCase().split("/");
  return parts.map((_, index) => zones[parts.slice(0, index + 1).join("/")]).findLast(Boolean);
}
