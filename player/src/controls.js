// The controls for sound, quality and full screen.

/** @import { AudioTrack } from "./audio-track.js" */

import { getElement, setText } from "./dom.js";
import { getText } from "./viewer/texts.js";

const VOLUME_STEP = 10;
/** The volume after unmuting at a volume of 0. */
const UNMUTE_VOLUME = 50;

export class Controls {
  #isMuted = false;
  #volume = getElement("volume", HTMLInputElement);
  #quality = getElement("quality", HTMLSelectElement);
  /** The rendition that is called "High". It does not fall while the user has chosen one, so their label stays. */
  #highestRendition = 0;
  /** @type {number[]} */
  #renditions = [];
  #audio;

  /**
   * @param {AudioTrack} audio
   * @param {(rendition: number | undefined) => void} setMaxRendition
   */
  constructor(audio, setMaxRendition) {
    this.#audio = audio;
    const fullScreenButton = getElement("full-screen", HTMLButtonElement);
    fullScreenButton.onclick = toggleFullScreen;
    document.onfullscreenchange = updateFullScreenButton;
    const picture = getElement("picture", HTMLCanvasElement);
    // The first click of a double click may have removed a button that covered the picture.
    document.onclick = ({ detail, target }) => {
      if (detail === 1) {
        picture.ondblclick = target === picture ? toggleFullScreen : null;
      }
    };
    getElement("mute", HTMLButtonElement).onclick = () => this.#toggleMute();
    getElement("unblock", HTMLButtonElement).onclick = () => this.#setMuted(false);
    this.#volume.oninput = () => this.#setMuted(false);
    this.#quality.onchange = () => setMaxRendition(this.maxRendition);
    document.onkeydown = (event) => this.#handleKey(event);
  }

  get maxRendition() {
    return this.#quality.value === "" ? undefined : Number(this.#quality.value);
  }

  /** Follows a change of the language. */
  updateTexts() {
    this.setRenditions(this.#renditions);
    updateFullScreenButton();
  }

  /** @param {number[]} numbers The renditions that the publisher sends, lowest first. */
  setRenditions(numbers) {
    this.#renditions = numbers;
    const selectedValue = this.#quality.value;
    // The user's choice stays in the menu while the publisher does not send it.
    const listed = [...new Set([...numbers, this.maxRendition ?? 0])].filter(Boolean).sort((a, b) => a - b);
    const highest = Math.max(...listed, this.maxRendition ? this.#highestRendition : 0);
    this.#highestRendition = highest;
    const getLabel = (/** @type {number} */ number) =>
      number === highest || number === 1
        ? getText(number === highest ? "quality.high" : "quality.low")
        : getText("quality.medium") + (highest > 3 ? ` ${number - 1}` : "");
    const options = listed.map((number) => new Option(getLabel(number), String(number))).reverse();
    const hasChoice = options.length > 1 || Boolean(this.maxRendition);
    this.#quality.replaceChildren(
      new Option(getText("quality.automatic"), ""),
      ...(hasChoice ? options : []),
      new Option(getText("quality.none"), "0"),
    );
    this.#quality.value = selectedValue;
  }

  /** @param {boolean} isPlaying */
  updateSoundButtons(isPlaying) {
    getElement("unblock", HTMLButtonElement).hidden = !isPlaying || !this.#audio.isBlocked;
    setText("mute", getText(this.#isSilent ? "unmute" : "mute"));
  }

  #toggleMute() {
    const isSilent = this.#isSilent;
    if (this.#volume.valueAsNumber === 0) {
      this.#volume.valueAsNumber = UNMUTE_VOLUME;
    }
    this.#setMuted(!isSilent);
  }

  get #isSilent() {
    return this.#isMuted || this.#audio.isBlocked || this.#volume.valueAsNumber === 0;
  }

  /** @param {boolean} isMuted */
  #setMuted(isMuted) {
    this.#isMuted = isMuted;
    this.#audio.unblockOutput();
    // Loudness is perceived roughly as the square root of the gain.
    this.#audio.setGain(isMuted ? 0 : (this.#volume.valueAsNumber / 100) ** 2);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.ctrlKey || event.altKey || event.metaKey || event.target instanceof HTMLTextAreaElement) {
      return;
    }
    const key = event.key.toLowerCase();
    if (key === "m" && !event.repeat) {
      this.#toggleMute();
    } else if (key === "f" && !event.repeat) {
      toggleFullScreen();
    } else if (key === "c" && !event.repeat) {
      /** @type {HTMLElement | null} */ (document.querySelector("#caption-toggle:not([hidden])"))?.click();
    } else if ((key === "arrowup" || key === "arrowdown") && event.target !== this.#quality) {
      this.#volume.valueAsNumber += key === "arrowup" ? VOLUME_STEP : -VOLUME_STEP;
      this.#setMuted(this.#isMuted && key === "arrowdown");
    } else if (key === "escape" && document.body.classList.contains("full-window")) {
      toggleFullScreen();
    } else if (key !== "m") {
      return;
    }
    // On the quality menu, M would also select "Medium".
    event.preventDefault();
  }
}

/** An iPhone has no full screen for a canvas, so there the player fills the window. */
function toggleFullScreen() {
  if (!document.fullscreenEnabled) {
    document.body.classList.toggle("full-window");
    updateFullScreenButton();
  } else if (document.fullscreenElement) {
    document.exitFullscreen();
  } else {
    getElement("player", HTMLElement).requestFullscreen();
  }
}

export function exitFullScreen() {
  if (isFullScreen()) {
    toggleFullScreen();
  }
}

function isFullScreen() {
  return Boolean(document.fullscreenElement) || document.body.classList.contains("full-window");
}

function updateFullScreenButton() {
  setText("full-screen", getText(isFullScreen() ? "exit-full-screen" : "full-screen"));
}
