// What crates/web/src/bindings.rs gives and takes. The module itself is made when the bundle is built.

export interface Owner {
  dial(socket: number, url: string): void;
  hangUp(socket: number): void;
  send(socket: number, message: Uint8Array): void;
  unsentBytes(socket: number): number;
  answer(call: number, isOk: boolean, json: string): void;
}

export interface PlainFile {
  read(): Uint8Array;
  replaceFrom(at: number, bytes: Uint8Array): void;
}

export class Engine {
  constructor(networkFile: string, files: PlainFile[], owner: Owner);
  ask(call: number, target: string, body: string): void;
  receive(socket: number, message: Uint8Array): void;
  closed(socket: number): void;
  turn(): number | undefined;
}

export function fileNames(networkFile: string): string[];
export function scan(width: number, pixels: Uint8Array): string | undefined;
export default function init(): Promise<unknown>;
