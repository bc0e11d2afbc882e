// What the page says in each state: a heading, and what it means or what to do.

const ASK_FOR_LINK = "Ask the organization that sent it for a new link.";
const TELL_OPERATOR = "Please tell the organization that runs this site.";

/** @type {Record<string, [string, string]>} */
export const STATE_TEXTS = {
  loading: ["Loading", ""],
  "site-unavailable": ["This site does not answer", "The player’s files have not arrived. Still trying."],
  connecting: ["Connecting", "Waiting for the broadcast."],
  waiting: ["Starting soon", "Playback starts by itself."],
  playing: ["Live", ""],
  "audio-only": ["Audio only", "Your connection is too slow for video. It returns when the connection improves."],
  "video-off": ["Audio only", "You have turned the video off in the quality menu."],
  "video-starting": ["Live", "Waiting for the picture."],
  "still-picture": ["Live sound, no new picture", ""],
  "still-video": ["No new picture", ""],
  "no-video": ["Live", "There is no picture at present."],
  paused: ["Paused", "The broadcaster is not sending. Playback starts by itself when they do."],
  "broadcast-ended": ["The broadcast has ended", "Playback starts by itself with the next broadcast."],
  "broadcast-cancelled": ["The announcement was withdrawn", "Playback starts by itself with the next broadcast."],
  reconnecting: ["Reconnecting", "The connection was lost. Trying other servers."],
  unreachable: ["No server answers", "Check your internet connection. Still trying."],
  "relays-full": ["The servers are full", "Still trying."],
  "relays-refuse": ["The servers refuse this link", "Check this device's date and time. Still trying."],
  incompatible: ["This player is out of date", `Reload the page. If that does not help: ${TELL_OPERATOR}`],
  removed: [
    "This link no longer works",
    "You were removed from this channel, or this link was replaced. If you are still a member, get a new link.",
  ],
  expired: ["This link has expired", ASK_FOR_LINK],
  "clock-ahead": [
    "This device’s clock is ahead",
    "By its date, the link has expired. Correct the date and time, and reload the page.",
  ],
  replaced: ["This link is in use on too many devices", "Reload the page to watch on this one."],
  refused: ["This link is no longer valid", ASK_FOR_LINK],
  left: ["You left the broadcast", "Reload the page to watch again."],
  "no-ticket": ["Open your personal link", "Or paste the link or ticket that you were sent."],
  "damaged-ticket": ["This link is incomplete or damaged", "Paste the whole link."],
  invite: [
    "This is an invite to a call",
    "Open it with the program “blindrelay call dial”, or paste a link to a broadcast.",
  ],
  "not-a-ticket": [
    "This is not a link to a broadcast",
    "It is another kind of blindrelay record. Paste the link or ticket that you were sent.",
  ],
  "foreign-ticket": ["This link is from another organization", "This site plays only its own broadcasts."],
  "unknown-issuer": [
    "This site does not know this link",
    "The link is from another organization, or this site’s file “manifest” is outdated. Still trying.",
  ],
  "needs-key": ["This ticket needs your own key", "Open it with the program “blindrelay watch”."],
  "no-manifest": ["This player is not set up", `The file “manifest” is missing or invalid. ${TELL_OPERATOR}`],
  "no-gateway": ["This broadcast is not available in browsers", `No relay has a gateway. ${TELL_OPERATOR}`],
  "insecure-page": ["This page is not encrypted", "It must be opened with https://."],
  "unsupported-browser": [
    "This browser cannot play the broadcast",
    "It lacks WebCodecs or WebAssembly. Use a current Chrome, Edge or Safari, or Firefox on a computer.",
  ],
  "unsupported-stream": ["This broadcast cannot be played here", "It is test data, or not in the MPEG-TS format."],
  "unsupported-video": ["This browser cannot show the video", "The broadcaster should send H.264 with closed GOPs."],
  "load-failed": ["The player has failed", "Check your internet connection and reload the page."],
};

/** The states in which the page offers a field for a link. */
export const TICKET_STATES = ["no-ticket", "damaged-ticket", "invite", "not-a-ticket"];
