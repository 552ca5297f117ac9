// A message of a track of the format "music". docs/music.md describes it.

export interface MusicStatus {
  revision: number;
  state: "paused" | "counting_in" | "playing";
  piece: string;
  piece_number: number;
  piece_count: number;
  listed_piece?: { number: number; name: string };
  position_s: number;
  duration_s: number;
  error: string;
  error_count: number;
  beats_per_minute?: number;
  beats_per_bar?: number;
}

export interface MusicMessage {
  /** The packet's first sample plays this long after the message's capture time. */
  leadMs: number;
  status: MusicStatus | undefined;
  packet: Uint8Array;
}

const HEADER_SIZE = 4;
const MAX_LEAD_MS = 2000;

function parseStatus(bytes: Uint8Array): MusicStatus | undefined {
  if (bytes.length === 0) return undefined;
  try {
    const status = JSON.parse(new TextDecoder().decode(bytes)) as MusicStatus;
    return Number.isFinite(status.position_s) && Number.isFinite(status.duration_s) ? status : undefined;
  } catch {
    return undefined;
  }
}

/** Returns undefined if `payload` is malformed. */
export function parseMusicMessage(payload: Uint8Array): MusicMessage | undefined {
  if (payload.length < HEADER_SIZE) return undefined;
  const header = new DataView(payload.buffer, payload.byteOffset, HEADER_SIZE);
  const leadMs = header.getUint16(0, true);
  const packetOffset = HEADER_SIZE + header.getUint16(2, true);
  if (leadMs > MAX_LEAD_MS || packetOffset > payload.length) return undefined;
  return {
    leadMs,
    status: parseStatus(payload.subarray(HEADER_SIZE, packetOffset)),
    packet: payload.subarray(packetOffset),
  };
}
