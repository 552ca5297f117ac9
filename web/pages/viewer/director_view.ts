// What a director shows to the other pages: her pointer, and the pose that wall displays follow.
//
// Each message of the track "page-view" is the whole state, as JSON. It is repeated, and expires without a repetition.
import * as THREE from "three";
import type { TrackInfo, TrackMessage } from "viewcast";
import type { Pose } from "./pose.js";
import { getSiteName } from "./shown_images.js";

export const VIEW_TRACK_NAME = "page-view";

/** In the shared space. */
export interface DirectorState {
  pose?: Pose;
  pointer?: THREE.Vector3;
  /** Since she began to send `pose`. */
  leadDurationMs?: number;
}

// Outlasts a takeover, and the interval to which a browser slows the timers of a hidden page.
const STATE_TIMEOUT_MS = 3000;
const MAX_COORDINATE = 10_000;
const POINTER_COLOR = 0xff30d0;
const POINTER_HEIGHT = 2.4;

export function encodeDirectorState({ pose, pointer, leadDurationMs }: DirectorState): Uint8Array {
  const roundPoint = (point?: THREE.Vector3) => point?.toArray().map((value) => Number(value.toFixed(3)));
  const fields = {
    eye: roundPoint(pose?.position),
    target: roundPoint(pose?.target),
    pointer: roundPoint(pointer),
    lead_ms: pose && Math.round(leadDurationMs ?? 0),
  };
  return new TextEncoder().encode(JSON.stringify(fields));
}

function parsePoint(value: unknown): THREE.Vector3 | undefined {
  const isCoordinate = (item: unknown) => typeof item === "number" && Math.abs(item) <= MAX_COORDINATE;
  const isPoint = Array.isArray(value) && value.length === 3 && value.every(isCoordinate);
  return isPoint ? new THREE.Vector3().fromArray(value as number[]) : undefined;
}

// A malformed message is an empty state.
function parseDirectorState(payload: Uint8Array): DirectorState {
  try {
    const fields = JSON.parse(new TextDecoder().decode(payload)) as Record<string, unknown>;
    const [position, target] = [parsePoint(fields.eye), parsePoint(fields.target)];
    const leadDurationMs = typeof fields.lead_ms === "number" ? fields.lead_ms : 0;
    return { pose: position && target && { position, target }, pointer: parsePoint(fields.pointer), leadDurationMs };
  } catch {
    return {};
  }
}

/** A ring on the floor with a beam above it, drawn over the dancers. */
export class DirectorView extends THREE.Group {
  /** By track, in the order of arrival. The first pointer counts, and the pose with the earliest leadStartTimeMs. */
  readonly #states = new Map<string, DirectorState & { timeMs: number; leadStartTimeMs: number }>();
  /** This page's own state, which takes precedence. */
  ownState: DirectorState = {};
  /** To which the page must subscribe. */
  trackNames: string[] = [];

  constructor() {
    super();
    const material = new THREE.MeshBasicMaterial({
      color: POINTER_COLOR,
      depthTest: false,
      transparent: true,
      fog: false,
    });
    const ring = new THREE.TorusGeometry(0.3, 0.03).rotateX(Math.PI / 2);
    const beam = new THREE.CylinderGeometry(0.02, 0.02, POINTER_HEIGHT).translate(0, POINTER_HEIGHT / 2, 0);
    this.add(new THREE.Mesh(ring, material), new THREE.Mesh(beam, material));
    this.renderOrder = 100;
    this.visible = false;
  }

  updateTracks(tracks: TrackInfo[]): void {
    this.trackNames = tracks.map(({ track }) => track).filter((track) => track.endsWith(`/${VIEW_TRACK_NAME}`));
  }

  receiveMessage({ track, payload, captureTimeMs }: TrackMessage): void {
    if (!track.endsWith(`/${VIEW_TRACK_NAME}`)) return;
    const [state, previous] = [parseDirectorState(payload), this.#states.get(track)];
    const leadStartTimeMs = previous?.pose ? previous.leadStartTimeMs : captureTimeMs - (state.leadDurationMs ?? 0);
    this.#states.set(track, { ...state, timeMs: performance.now(), leadStartTimeMs });
  }

  /** The site whose pose the wall displays follow. */
  getLeaderSiteName(): string | undefined {
    const track = this.#findLeader()?.[0];
    return track && getSiteName(track);
  }

  /** Moves the pointer, and returns the pose to follow. */
  updateState(): Pose | undefined {
    for (const [track, { pose, pointer, timeMs }] of this.#states) {
      if ((!pose && !pointer) || performance.now() > timeMs + STATE_TIMEOUT_MS) this.#states.delete(track);
    }
    const states = [...this.#states.values()];
    const pointer = [this.ownState, ...states].find((state) => state.pointer)?.pointer;
    this.visible = pointer !== undefined;
    if (pointer) this.position.copy(pointer);
    return this.#findLeader()?.[1].pose;
  }

  #findLeader(): [string, DirectorState] | undefined {
    const leaders = [...this.#states].filter(([, { pose }]) => pose);
    return leaders.sort(([, first], [, second]) => first.leadStartTimeMs - second.leadStartTimeMs)[0];
  }
}
