// What a `Desk` of the WebAssembly module returns. crates/web/src/desk.rs defines the same types.

export type InviteRow = { id: string; name: string; expiryMs: number; isConfirmed: boolean };
/** Sealed invite lists. */
export type StoredLists = { confirmed: string; unconfirmed: string; revoked: string };
