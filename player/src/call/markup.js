// The elements that both parties of a call see. They contain no text of a user.

const ICONS = {
  microphone: "M12 3a3 3 0 0 0-3 3v5a3 3 0 0 0 6 0V6a3 3 0 0 0-3-3zM6 11a6 6 0 0 0 12 0M12 17v4",
  camera: "M4 7h10a1 1 0 0 1 1 1v8a1 1 0 0 1-1 1H4a1 1 0 0 1-1-1V8a1 1 0 0 1 1-1zM15 11l6-3v8l-6-3",
  screen: "M3 5h18v11H3zM8 20h8M12 16v4",
  devices: "M4 7h16M4 17h16M9 4v6M15 14v6",
  phone: "M5 4h4l1.5 4.5L8.5 10a11 11 0 0 0 5.5 5.5l1.5-2L20 15v4a1 1 0 0 1-1 1A16 16 0 0 1 4 5a1 1 0 0 1 1-1z",
  lock: "M6 11h12v9H6zM8.5 11V8a3.5 3.5 0 0 1 7 0v3",
};

/** @param {keyof ICONS} name */
export function formatIcon(name) {
  return `<svg viewBox="0 0 24 24" aria-hidden="true"><path d="${ICONS[name]}"/><path class="slash" d="M4 3l16 18"/></svg>`;
}

/** A toggle keeps its meaning through its own clicks, so that the click guard lets the user unmute just after muting. */
export const TOGGLES_MARKUP = /* HTML */ `
  <div id="toggles" data-shareable="tree">
    <button id="microphone" data-meaning="toggle">
      ${formatIcon("microphone")}<span id="microphone-label"></span>
      <meter id="level" aria-hidden="true"></meter>
    </button>
    <button id="camera" data-meaning="toggle">${formatIcon("camera")}<span id="camera-label"></span></button>
    <button id="screen" data-meaning="toggle">${formatIcon("screen")}<span id="screen-label"></span></button>
    <button id="show-devices" aria-expanded="false" aria-controls="devices">${formatIcon("devices")}Devices</button>
  </div>
`;

export const DEVICES_MARKUP = /* HTML */ `
  <div id="devices" class="fields" data-shareable="tree" hidden>
    <label
      >Microphone
      <select id="microphone-choice"></select
    ></label>
    <label
      >Camera
      <select id="camera-choice"></select
    ></label>
    <label id="speaker-field"
      >Speaker
      <select id="speaker-choice"></select
    ></label>
    <small id="microphone-warning" hidden>
      On Linux, the system can change this browser’s microphone unnoticed. If you rely on a voice changer, use Firefox.
    </small>
  </div>
`;

export const CHAT_MARKUP = /* HTML */ `
  <section id="chat" class="card" aria-labelledby="chat-heading" hidden>
    <h2 id="chat-heading">Messages and files</h2>
    <ol id="messages" class="messages" aria-live="polite" aria-label="Messages" tabindex="0"></ol>
    <p id="chat-notice" class="notice" role="alert"></p>
    <form id="chat-form">
      <textarea
        id="chat-text"
        rows="1"
        aria-label="Message"
        placeholder="Message"
        autocomplete="off"
        dir="auto"
      ></textarea>
      <button id="chat-send">Send</button>
      <button id="attach" type="button">Send a file</button>
      <input id="attachment" type="file" autocomplete="off" multiple hidden />
    </form>
  </section>
`;

/** It is shareable as far as the other party knows it already. */
export const PANEL_MARKUP = /* HTML */ `
  <section id="panel" class="card" aria-label="Call" data-shareable>
    <div id="display">
      <p id="air" role="alert" data-shareable></p>
      <p id="second-caller" class="notice" role="alert"></p>
      <div id="stage" data-shareable>
        <canvas id="picture" role="img" aria-label="The other party’s video" data-shareable hidden></canvas>
        <div id="status" data-shareable="tree">
          <div id="emblem">${formatIcon("phone")}</div>
          <div role="status">
            <h2 id="heading" tabindex="-1" dir="auto"></h2>
            <p id="explanation"></p>
          </div>
          <p id="duration" role="timer" aria-label="Duration of the call"></p>
        </div>
        <video id="preview" aria-label="Your own video" data-shareable muted playsinline hidden></video>
      </div>
    </div>
    <div id="controls">
      ${TOGGLES_MARKUP}
      <div id="actions" class="call-actions" data-shareable="tree">
        <button id="connect" class="positive" hidden>${formatIcon("phone")}<span id="connect-label"></span></button>
        <button id="hang-up" class="negative" hidden>${formatIcon("phone")}<span id="hang-up-label"></span></button>
      </div>
    </div>
    <p id="notice" class="notice" role="alert" data-shareable></p>
    ${DEVICES_MARKUP}
    <div id="safety" hidden>
      ${formatIcon("lock")}
      <p>
        Safety code <output id="safety-code"></output>
        <small>Read it to each other. If it differs, someone is between you: hang up.</small>
        <small id="connection"></small>
      </p>
    </div>
  </section>
  ${CHAT_MARKUP}
`;
