// The picture that the audience gets: the editor's camera or screen, and a guest who is on air.

/** @import { DeviceControls } from "../call/device-controls.js" */

import { getElement } from "../dom.js";

const BACKGROUND_COLOR = "#111318";

/** @typedef {[left: number, top: number, width: number, height: number]} Box In shares of the picture. */

/** @type {Record<"camera" | "screen" | "none", { height: number, editor: Box, guest: Box }>} */
const LAYOUTS = {
  camera: { height: 720, editor: [0.01, 0, 0.485, 1], guest: [0.505, 0, 0.485, 1] },
  screen: { height: 1080, editor: [0, 0, 1, 1], guest: [0.76, 0.75, 0.23, 0.23] },
  none: { height: 720, editor: [0, 0, 0, 0], guest: [0, 0, 1, 1] },
};

export class Program {
  #canvas = getElement("program", HTMLCanvasElement);
  #context = this.#canvas.getContext("2d", { alpha: false });
  #devices;
  #getGuestPicture;

  /**
   * @param {DeviceControls} devices
   * @param {() => HTMLCanvasElement | undefined} getGuestPicture Returns only a picture that is on air.
   */
  constructor(devices, getGuestPicture) {
    this.#devices = devices;
    this.#getGuestPicture = getGuestPicture;
  }

  /** Returns the kind of the program's video, if it has any. */
  getContent() {
    const { kind } = this.#devices.video;
    return kind === "screen" ? kind : kind || this.#getGuestPicture() ? "camera" : undefined;
  }

  /** Hides the composed picture, which covers the preview of the editor's own, once it is not in use. */
  updatePreview() {
    this.#canvas.hidden ||= !this.#getGuestPicture();
  }

  /** Returns the current picture, which the caller must close. */
  capturePicture() {
    const [editor, guest] = [this.#devices.capturePicture(), this.#getGuestPicture()];
    this.#canvas.hidden = !guest;
    if (!guest || !this.#context) {
      return editor;
    }
    const layout = LAYOUTS[!editor ? "none" : this.#devices.video.kind === "screen" ? "screen" : "camera"];
    if (this.#canvas.height !== layout.height) {
      Object.assign(this.#canvas, { width: (layout.height * 16) / 9, height: layout.height });
    }
    this.#context.fillStyle = BACKGROUND_COLOR;
    this.#context.fillRect(0, 0, this.#canvas.width, this.#canvas.height);
    if (editor) {
      this.#drawInBox(editor, editor.displayWidth, editor.displayHeight, layout.editor);
      editor.close();
    }
    this.#drawInBox(guest, guest.width, guest.height, layout.guest);
    return new VideoFrame(this.#canvas, { timestamp: 0, alpha: "discard" });
  }

  /**
   * Draws all of `image`, which has `width` × `height` pixels, in the center of `box`.
   * @param {CanvasImageSource} image
   * @param {number} width
   * @param {number} height
   * @param {Box} box
   */
  #drawInBox(image, width, height, [left, top, boxWidth, boxHeight]) {
    const canvas = this.#canvas;
    const scale = Math.min((boxWidth * canvas.width) / width, (boxHeight * canvas.height) / height);
    const x = (left + boxWidth / 2) * canvas.width - (width * scale) / 2;
    const y = (top + boxHeight / 2) * canvas.height - (height * scale) / 2;
    this.#context?.drawImage(image, x, y, width * scale, height * scale);
  }
}
