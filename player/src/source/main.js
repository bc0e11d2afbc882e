// A source's page: takes the invite out of the URL, and dials it on request.

/** @import { CallStateEvent, PartyEvent } from "../call/messages.js" */
/** @import { methods } from "./worker.js" */

import { askQuestion, closeDialog } from "../call/dialog.js";
import { CallPanel } from "../call/panel.js";
import { findObstacle } from "../call/states.js";
import { decodeEscapes, getElement, setShown, takeFragment } from "../dom.js";
import { WorkerClient } from "../rpc.js";
import { AirView } from "./air-view.js";
import { CONNECT_LABELS, describeState } from "./states.js";

/** A source that waits on a busy line dials again after this time. */
const REDIAL_DELAY_MS = 500;
/** After this long in the state "reconnecting", the other party has timed the call out, so a new one is dialed. */
const RECONNECTING_TIMEOUT_MS = 17_000;
/** No other link helps in these states. */
const FINAL_STATES = ["framed", "insecure-page", "unsupported-browser", "failed"];
const STATES_WITHOUT_FORM = [...FINAL_STATES, "loading", "no-manifest", "no-gateway"];

/** The invite of the newest link. The chat, and everything that the page dials, belong to it. */
let invite = takeFragment();
/** @type {WorkerClient<typeof methods, PartyEvent>} */
const worker = new WorkerClient(new URL("worker.js", import.meta.url));
const panel = new CallPanel(worker);
const air = new AirView(worker, panel);
const obstacleSearch = findObstacle();
let stateName = "loading";
/** From the press of the green button to the end of the call. */
let isActive = false;
/** Whether a busy line is dialed again, and whether it has been found busy. */
let [waitsOnLine, isQueued] = [false, false];
/** It counts the links that were opened. */
let linkIndex = 0;
/** The newest attempt to call, the first one with `invite`, and the one that the worker's events belong to. */
let [dialIndex, firstDialIndex, eventDialIndex] = [0, 1, 0];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let redialTimer;

function showState(name = stateName) {
  stateName = name;
  const connect = CONNECT_LABELS.get(name);
  const hasDevices = isActive || connect !== undefined;
  const texts = describeState(name, air.isGuest, panel.devices.hasOpenDevice);
  panel.showState(name, texts, { connect, hangUp: isActive ? "Hang up" : "", hasDevices });
  air.updateView();
  setShown("invite-form", !hasDevices && !STATES_WITHOUT_FORM.includes(name));
}

/** @param {string} name */
function endCall(name) {
  [isActive, waitsOnLine, isQueued] = [false, false, false];
  clearTimeout(redialTimer);
  // A source that finds the line busy is about to wait on it with the same devices.
  if (name !== "busy" || panel.isConnected) {
    panel.endCall();
  }
  showState(name);
}

/** @param {string} name */
function stopCall(name) {
  worker.callMethod("stop");
  endCall(name);
}

/**
 * Ends the call and the conversation of the previous link, unless the user objects to losing them.
 * @param {string} text
 */
async function openLink(text) {
  const isSameInvite = text === invite;
  if (isActive && (isSameInvite || !text)) {
    return;
  }
  const losses = [
    panel.isConnected ? "This call ends." : "",
    panel.chat.hasReceivedFile ? "The received files are removed from this page." : "",
  ].filter(Boolean);
  const question = `Open the new link? ${losses.join(" ")}`;
  closeDialog();
  if (
    !isSameInvite &&
    losses.length > 0 &&
    !(await askQuestion(question, "Open the new link", { isShareable: true }))
  ) {
    return;
  }
  const currentLinkIndex = ++linkIndex;
  stopCall("loading");
  if (!isSameInvite) {
    [invite, firstDialIndex] = [text, dialIndex + 1];
    panel.chat.discardMessages();
  }
  const result = (await obstacleSearch) ?? (await worker.callMethod("checkInvite", text).catch(String));
  if (currentLinkIndex === linkIndex) {
    air.isGuest = result === true;
    // A studio passes its guest's screen on to the audience.
    panel.setConversationShareable(result === false);
    setShown("exposure", air.isGuest);
    showState(typeof result === "string" ? result : "ready");
  }
}

function dialInvite() {
  const currentDialIndex = ++dialIndex;
  worker
    .callMethod("dialInvite", invite, dialIndex)
    .catch((name) => isActive && currentDialIndex === dialIndex && endCall(name));
}

/** @param {CallStateEvent} state */
function handleState({ name, isEnded }) {
  clearTimeout(redialTimer);
  if (name === "busy" && waitsOnLine) {
    isQueued = true;
    redialTimer = setTimeout(dialInvite, REDIAL_DELAY_MS);
    return showState("queued");
  }
  if (isEnded) {
    return endCall(name);
  }
  if (name === "reconnecting") {
    redialTimer = setTimeout(
      () => (panel.forgetPeer(), dialInvite(), showState("connecting")),
      RECONNECTING_TIMEOUT_MS,
    );
  }
  // The page has promised that it rings when the reporter is back.
  waitsOnLine = name === "absent" || (waitsOnLine && name !== "connected");
  isQueued &&= !["absent", "ringing", "connected"].includes(name);
  if (!panel.isConnected) {
    panel.devices.audio?.playTone(name === "ringing" ? "ringback" : undefined);
  }
  showState(isQueued && (name === "connecting" || name === "waiting") ? "queued" : name);
}

/** @param {PartyEvent} event */
function handleEvent(event) {
  if (event.type === "dial") {
    eventDialIndex = event.dialIndex;
    panel.chat.failPendingItems();
  } else if (event.type === "suspension") {
    panel.chat.failPendingItems();
    return isActive && stopCall("suspended");
  } else if ("id" in event) {
    // The last messages of a call may follow its end.
    return eventDialIndex >= firstDialIndex && panel.handleEvent(event);
  } else if (isActive && eventDialIndex === dialIndex) {
    panel.handleEvent(event);
    if (event.type === "callState") {
      handleState(event);
    } else if (event.type === "airState") {
      air.handleAirState(event);
    }
  }
}

worker.handleFailure = () => (panel.chat.failPendingItems(), endCall("failed"));
worker.handleEvents = (events) => {
  events.forEach(handleEvent);
  panel.advancePlayback();
};
panel.onDeviceChange = showState;
panel.onConnect = async () => {
  const [previousName, currentDialIndex] = [stateName, ++dialIndex];
  // The browser's prompt may stay open for long, so the source can hang up meanwhile.
  isActive = true;
  showState(panel.needsMicrophone ? "opening-microphone" : "connecting");
  const isPrepared = await panel.prepareDevices();
  if (!isActive || currentDialIndex !== dialIndex) {
    return;
  }
  if (!isPrepared) {
    isActive = false;
    return showState(previousName);
  }
  waitsOnLine = isQueued = previousName === "busy";
  dialInvite();
  panel.devices.setInCall(true);
  showState(isQueued ? "queued" : "connecting");
};
panel.onHangUp = () => stopCall("hung-up");
getElement("invite-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const field = getElement("invite", HTMLInputElement);
  openLink(decodeEscapes(field.value));
  field.value = "";
};
addEventListener("hashchange", () => {
  const text = takeFragment();
  return FINAL_STATES.includes(stateName) || openLink(text);
});

await openLink(invite);
