// Conversions between the wire's bytes and 64-bit integers and JavaScript's strings, numbers and dates.

import { isUtf8 } from "node:buffer";
import { SnapwsError } from "./errors.js";

/** A byte from 0x80 on that is not part of valid UTF-8 is the lone surrogate at this offset, as in Python's os.fsdecode. */
const ESCAPE_OFFSET = 0xdc00;
const MAX_SEQUENCE_BYTES = 4;

export function decodePath(bytes: Uint8Array): string {
  const buffer = Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
  if (isUtf8(buffer)) {
    return buffer.toString();
  }
  let path = "";
  for (let offset = 0; offset < buffer.length;) {
    let length = 1;
    while (length <= MAX_SEQUENCE_BYTES && !isUtf8(buffer.subarray(offset, offset + length))) {
      length++;
    }
    const isValid = length <= MAX_SEQUENCE_BYTES;
    path += isValid
      ? buffer.toString("utf8", offset, offset + length)
      : String.fromCharCode(ESCAPE_OFFSET + buffer.readUInt8(offset));
    offset += isValid ? length : 1;
  }
  return path;
}

export function encodePath(path = ""): Uint8Array {
  // Under the flag u, a surrogate matches only if it is not half of a pair.
  const parts = path.split(/(\p{Surrogate})/u).map((part, index) => {
    if (index % 2 === 0) {
      return Buffer.from(part);
    }
    const byte = part.charCodeAt(0) - ESCAPE_OFFSET;
    if (byte < 0x80 || byte > 0xff) {
      throw new SnapwsError("invalid_argument", `path ${JSON.stringify(path)} has a surrogate that stands for no byte`);
    }
    return Buffer.of(byte);
  });
  return Buffer.concat(parts);
}

export function decodeId(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}

export function encodeId(name: string, id = ""): Uint8Array {
  if (!/^([0-9a-f]{2})*$/i.test(id)) {
    throw new SnapwsError("invalid_argument", `${name} is ${JSON.stringify(id)}, expected pairs of hexadecimal digits`);
  }
  return Buffer.from(id, "hex");
}

export function encodeInteger(name: string, value = 0): bigint {
  if (!Number.isSafeInteger(value) || value < 0) {
    throw new SnapwsError("invalid_argument", `${name} is ${value}, expected an integer from 0`);
  }
  return BigInt(value);
}

export function encodeOptionalInteger(name: string, value: number | undefined): bigint | undefined {
  return value === undefined ? undefined : encodeInteger(name, value);
}

/** Returns nanoseconds. */
export function encodeDuration(name: string, milliseconds = 0): bigint {
  return encodeInteger(name, milliseconds) * 1_000_000n;
}

export function decodeTime(nanoseconds: bigint): Date {
  return new Date(Number(nanoseconds / 1_000_000n));
}

export function decodeOptionalTime(nanoseconds: bigint): Date | undefined {
  return nanoseconds === 0n ? undefined : decodeTime(nanoseconds);
}
