// An editor's page: unlocks the credential, and connects the devices, the broadcast and the guest.

/** @import { Content } from "../media/video-encoder.js" */
/** @import { StudioEvent } from "./messages.js" */
/** @import { methods } from "./worker.js" */

import { DeviceControls } from "../call/device-controls.js";
import { CHAT_MARKUP, DEVICES_MARKUP, TOGGLES_MARKUP } from "../call/markup.js";
import { CredentialGate } from "../credential/gate.js";
import { getElement, setText } from "../dom.js";
import { setTitle } from "../media/exposure.js";
import { WorkerClient } from "../rpc.js";
import { BroadcastView } from "./broadcast-view.js";
import { GuestView } from "./guest-view.js";
import { getHeldKey, setHeldKey } from "./held-key.js";
import { Notes } from "./notes.js";
import { Program } from "./program.js";
import { QuestionView } from "./question-view.js";
import { hasStorageFailure, isRecent, loadSession, session, startRun, updateSession } from "./session.js";
import { STATE_TEXTS, describeError, describeInterruption } from "./states.js";
import { StatusView } from "./status-view.js";
import { TextView } from "./text-view.js";

/** @typedef {WorkerClient<typeof methods, StudioEvent>} StudioWorker */

const PAGE_UPDATE_INTERVAL_MS = 250;
const STORAGE_NOTICE =
  "The browser does not store the studio’s changes, so a reload loses them, and askers get no receipt. Free some disk space.";
const RESUME_LABELS = { idle: "", announced: "Announce again", live: "Go live again" };

const loadFailure = await loadSession().catch(String);

getElement("controls", HTMLElement).insertAdjacentHTML("afterbegin", TOGGLES_MARKUP);
getElement("controls", HTMLElement).insertAdjacentHTML("afterend", DEVICES_MARKUP);
getElement("guest", HTMLElement).insertAdjacentHTML("afterend", CHAT_MARKUP);

/** @type {StudioWorker} */
const worker = new WorkerClient(new URL("worker.js", import.meta.url));
const devices = new DeviceControls(worker, handleDeviceChange);
const broadcast = new BroadcastView(worker, devices);
const guest = new GuestView(worker, devices);
const program = new Program(devices, () => guest.getAiredPicture());
const status = new StatusView();
const notes = new Notes(worker);
const texts = new TextView(worker, notes);
const questions = new QuestionView(worker, notes);
const interrupted = { ...session };
const interruptedTexts = describeInterruption(interrupted.devices);
const gate = new CredentialGate(worker, {
  stateTexts: {
    ...STATE_TEXTS,
    ...(interrupted.mode !== "idle" && { locked: interruptedTexts, unlocked: interruptedTexts }),
  },
  describeError,
  removalQuestion: "Remove the credential and the guest’s link from this browser?",
  startAudio: () => devices.startAudio(),
  handleOpened: (_hasReadableInvites, buttonId) => openStudio(buttonId === "resume"),
  getHeldKey: async () => (interrupted.mode === "idle" ? undefined : getHeldKey()),
  discardHeldKey: () => ((mayHoldKey = false), setHeldKey(undefined)),
});
/** @type {Content | undefined} */
let programContent;
let isOpen = false;
/** It is false in a trial, and once the editor has locked the studio. */
let mayHoldKey = true;
let lastPageUpdate = 0;

/** @param {boolean} resumes */
async function openStudio(resumes) {
  if (document.body.dataset.state === "demo") {
    // A trial has no stored credential to return to after a reload.
    mayHoldKey = false;
    history.replaceState(null, "", `#${gate.fragment}`);
  }
  guest.callUrl = gate.callUrl;
  await worker.callMethod("setMixPort", /** @type {MessagePort} */ (devices.audio?.createMixPort()));
  await Promise.all([notes.loadNotes(), startRun()]);
  devices.setInCall(true);
  if (resumes && interrupted.mode !== "idle" && isRecent(interrupted)) {
    devices.openChoices(interrupted.devices);
    broadcast.startBroadcast(interrupted.mode, interrupted);
  } else {
    updateSession({ mode: "idle", liveTime: undefined });
    notes.hideQuestion();
    // Off air, the editor sees the title before the audience gets it.
    notes.applyTitleDraft();
    const { videoKind } = interrupted.devices;
    devices.openChoices({ ...interrupted.devices, videoKind: videoKind === "screen" ? undefined : videoKind });
    broadcast.showState();
  }
  isOpen = true;
  showNotes();
  await guest.loadInvite();
}

/** Lets the key outlast a reload while there is a broadcast, and no longer. */
async function updateHeldKey() {
  const key = await worker.callMethod("exportKey");
  (await setHeldKey(mayHoldKey && broadcast.mode !== "idle" ? key : undefined))?.fill(0);
  key.fill(0);
}

function showNotes() {
  texts.showNotes();
  questions.showNotes();
}

function handleDeviceChange() {
  if (isOpen) {
    updateSession({ devices: devices.getChoices() });
    broadcast.showState();
  }
}

function updateProgramVideo() {
  const content = program.getContent();
  if (content !== programContent) {
    worker.callMethod("setProgramVideo", (programContent = content));
  }
}

function updatePage() {
  lastPageUpdate = performance.now();
  const isSuspended = broadcast.mode === "live" && devices.audio?.context.state !== "running";
  const audioProblem = isSuspended ? "The audience gets no sound. Connect a speaker, and click on this page." : "";
  setText("notice", `${devices.problem} ${audioProblem}`.trim());
  setText("storage-notice", hasStorageFailure() ? STORAGE_NOTICE : "");
  texts.updateView(broadcast.isOnAir, broadcast.hasChannel);
  broadcast.updateExplanation();
  guest.updateView();
  program.updatePreview();
  updateProgramVideo();
}

/** @param {StudioEvent} event */
function handleEvent(event) {
  switch (event.type) {
    case "programPictureRequest":
      return worker.callMethod("addProgramPicture", program.capturePicture());
    case "programVideoFailure":
    case "videoFailure":
      return devices.video.closeDevice("This browser cannot encode the video as H.264. The sound goes on without it.");
    case "publisherState":
      return broadcast.handleState(event);
    case "suspension":
      return broadcast.handleSuspension();
    case "question":
      return questions.takeQuestions();
    case "status":
      broadcast.updateDuration();
      updateHeldKey();
      if (hasStorageFailure()) {
        notes.saveNotes();
      }
      questions.showQueue(event.queuedQuestionCount);
      questions.takeQuestions();
      return broadcast.mode === "idle" || status.showStatus(event);
    default:
      return guest.handleEvent(event);
  }
}

broadcast.onStart = () => {
  notes.setHasBroadcast(true);
  questions.applyMutes();
};
broadcast.onEnd = (/** @type {boolean} */ isCompleted) => {
  // The next broadcast must not start with them.
  if (isCompleted) {
    texts.clearTexts();
  }
  notes.hideQuestion();
  showNotes();
  return notes.setHasBroadcast(false);
};
broadcast.describeAnnouncement = () => texts.describeAnnouncement();
broadcast.onChange = () => {
  updateHeldKey();
  if (broadcast.isOnAir && notes.startTime) {
    // A player that joins during a pause would show it.
    Object.assign(notes, { startTime: "" }).applyNotes();
    showNotes();
  }
  guest.setProgram(broadcast.mode, broadcast.isOnAir);
  if (broadcast.mode === "idle") {
    status.showStatus(undefined);
  }
  updatePage();
};
worker.handleEvents = (events) => {
  events.forEach(handleEvent);
  guest.advancePlayback();
  if (performance.now() >= lastPageUpdate + PAGE_UPDATE_INTERVAL_MS) {
    updatePage();
  }
};
// An idle worker sends no events.
setInterval(() => isOpen && updatePage(), PAGE_UPDATE_INTERVAL_MS);
worker.handleFailure = () => {
  isOpen = false;
  devices.setInCall(false);
  setTitle("Studio");
  guest.chat.failPendingItems();
  guest.chat.setConnected(false);
  gate.showFailure("chat", "unsaved-files");
};
addEventListener("click", () => devices.audio?.context.resume());
// A page that returns from the back-forward cache has lost its connections.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

setText("resume", RESUME_LABELS[interrupted.mode]);
if (interrupted.mode === "idle") {
  // The first button is the one that Enter presses.
  getElement("resume", HTMLElement).remove();
  getElement("open", HTMLElement).className = "primary";
}
await (loadFailure ? gate.showState(loadFailure) : gate.showFirstState());
