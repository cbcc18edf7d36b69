// Files of the origin-private file system. In a Worker they are synchronous, as the wallet's store needs.

/**
 * @typedef {object} SyncHandle
 * @property {() => number} getSize
 * @property {(bytes: Uint8Array, options: { at: number }) => number} read
 * @property {(bytes: Uint8Array, options: { at: number }) => number} write
 * @property {(size: number) => void} truncate
 * @property {() => void} flush
 */

// A tab that has closed may let go of its lock before its files.
const RELEASE_TRIES = 100;
const RELEASE_POLL_MS = 100;

/** @param {string} name */
async function openHandle(name) {
  const folder = await navigator.storage.getDirectory();
  const file = /** @type {FileSystemFileHandle & { createSyncAccessHandle(): Promise<SyncHandle> }} */ (
    await folder.getFileHandle(name, { create: true })
  );
  for (let tries = 1; ; tries++) {
    try {
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (tries === RELEASE_TRIES || !(error instanceof DOMException)) throw error;
      await new Promise((resolve) => setTimeout(resolve, RELEASE_POLL_MS));
    }
  }
}

/**
 * Nobody else can open the file until this Worker ends.
 * @param {string} name
 * @returns {Promise<import("./thistle_web.js").PlainFile>}
 */
export async function openFile(name) {
  const handle = await openHandle(name);
  return {
    read() {
      const bytes = new Uint8Array(handle.getSize());
      if (handle.read(bytes, { at: 0 }) !== bytes.length) throw new Error("a file was read only in part");
      return bytes;
    },
    replaceFrom(at, bytes) {
      if (handle.getSize() !== at) handle.truncate(at);
      if (handle.write(bytes, { at }) !== bytes.length) throw new Error("the browser's storage is full");
      handle.flush();
    },
  };
}
