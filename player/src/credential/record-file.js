// Reads a stored record from a file that the user has chosen.

/** It is well above a list of 4,096 invites. */
const MAX_FILE_LENGTH = 4 << 20;

/**
 * Returns the text of the file in `input`. Throws the name of an error.
 * @param {HTMLInputElement} input
 */
export async function readRecordFile(input) {
  const file = input.files?.[0];
  if (file && file.size > MAX_FILE_LENGTH) {
    throw "file-too-large";
  }
  return (await file?.text()) ?? "";
}
