// A source's page: takes the invite out of the URL, and dials it on request.

/** @import { CallStateEvent, PartyEvent } from "../call/messages.js" */
/** @import { methods } from "./worker.js" */

import { CallPanel } from "../call/panel.js";
import { findObstacle } from "../call/states.js";
import { decodeEscapes, getElement, setShown, takeFragment } from "../dom.js";
import { WorkerClient } from "../rpc.js";
import { AirView } from "./air-view.js";
import { CONNECT_LABELS, describeState } from "./states.js";

/** A source that waits on a busy line dials again after this time. */
const REDIAL_DELAY_MS = 500;
/** No other link helps in these states. */
const SITE_STATES = [
  "loading",
  "framed",
  "insecure-page",
  "unsupported-browser",
  "failed",
  "no-manifest",
  "no-gateway",
];

const firstInvite = takeFragment();
/** @type {WorkerClient<typeof methods, PartyEvent>} */
const worker = new WorkerClient(new URL("worker.js", import.meta.url));
const panel = new CallPanel(worker);
const air = new AirView(worker, panel);
let stateName = "loading";
/** From the press of the green button to the end of the call. */
let isActive = false;
let waitsOnLine = false;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let redialTimer;

function showState(name = stateName) {
  stateName = name;
  const connect = CONNECT_LABELS.get(name);
  const hasDevices = isActive || connect !== undefined;
  panel.showState(name, describeState(name, air.isGuest), { connect, hangUp: isActive ? "Hang up" : "", hasDevices });
  air.updateView();
  setShown("invite-form", !hasDevices && !SITE_STATES.includes(name));
}

/** @param {string} name */
function endCall(name) {
  [isActive, waitsOnLine] = [false, false];
  clearTimeout(redialTimer);
  panel.endCall();
  showState(name);
}

/** @param {string} text */
function setInvite(text) {
  return worker.callMethod("setInvite", text).then((isGuest) => ((air.isGuest = isGuest), endCall("ready")), endCall);
}

function dialInvite() {
  worker.callMethod("dialInvite").catch(endCall);
}

/** @param {CallStateEvent} state */
function handleState({ name, isEnded }) {
  if (name === "busy" && waitsOnLine) {
    redialTimer = setTimeout(dialInvite, REDIAL_DELAY_MS);
  } else if (isEnded) {
    endCall(name);
  } else {
    waitsOnLine &&= name !== "ringing" && name !== "connected";
    if (!panel.isConnected) {
      panel.devices.audio?.playTone(name === "ringing" ? "ringback" : undefined);
    }
    showState(waitsOnLine && (name === "connecting" || name === "waiting") ? "queued" : name);
  }
}

worker.handleFailure = () => endCall("failed");
worker.handleEvents = (events) => {
  for (const event of events) {
    // After a hang-up, the page has said all there is to say.
    if (isActive || "id" in event) {
      panel.handleEvent(event);
    }
    if (isActive && event.type === "callState") {
      handleState(event);
    } else if (isActive && event.type === "airState") {
      air.handleAirState(event);
    }
  }
  panel.advancePlayback();
};
panel.onDeviceChange = showState;
panel.onConnect = async () => {
  const isBusy = stateName === "busy";
  if ((await panel.prepareDevices()) && !isActive) {
    // The previous call's last events precede the answer.
    await worker.callMethod("stop");
    [isActive, waitsOnLine] = [true, isBusy];
    panel.devices.setInCall(true);
    showState(isBusy ? "queued" : "connecting");
    dialInvite();
  }
};
panel.onHangUp = () => {
  worker.callMethod("stop");
  endCall("hung-up");
};
getElement("invite-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const field = getElement("invite", HTMLInputElement);
  setInvite(decodeEscapes(field.value));
  field.value = "";
};
addEventListener("hashchange", () => {
  const text = takeFragment();
  return isActive || SITE_STATES.includes(stateName) || setInvite(text);
});

showState();
const obstacle = await findObstacle();
await (obstacle ? showState(obstacle) : setInvite(firstInvite));
