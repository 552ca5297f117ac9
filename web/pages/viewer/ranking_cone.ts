// The region for which the page ranks streams: the picture's rectangle, widened while the view turns, so that a stream
// has joined before its stage appears. A region that is too wide for a rectangle is a cone.
import * as THREE from "three";

// A head turns without warning.
const HEADSET_MARGIN_RADIANS = 0.2;
const MAX_HALF_ANGLE_RADIANS = 1.4;
// The promised limit for a view change.
const JOIN_TIME_SECONDS = 0.5;

export class RankingCone {
  readonly #direction = new THREE.Vector3();
  #timeMs: number | undefined;
  #leadRadians = 0;

  /**
   * Returns the fields of a Viewpoint. `pictureSize` is the picture's longer side in pixels. The region reaches at least
   * `minHalfAngleRadians` from its axis.
   */
  updateCone(
    camera: THREE.Camera,
    pictureSize: number,
    isHeadset: boolean,
    timeMs: number,
    minHalfAngleRadians = 0,
  ): { fovRadians: number; resolutionPixels: number; aspectRatio: number } {
    const direction = camera.getWorldDirection(new THREE.Vector3());
    const elapsedShare = (timeMs - (this.#timeMs ?? timeMs)) / 1000 / JOIN_TIME_SECONDS;
    if (elapsedShare > 0) {
      const leadRadians = Math.min(direction.angleTo(this.#direction) / elapsedShare, Math.PI);
      this.#leadRadians = Math.max(leadRadians, this.#leadRadians * Math.exp(-elapsedShare));
    }
    this.#direction.copy(direction);
    this.#timeMs = timeMs;
    const { elements } = camera.projectionMatrix;
    const pictureRadians = 2 * Math.atan(1 / Math.min(elements[0], elements[5]));
    const marginRadians = Math.max(
      this.#leadRadians + (isHeadset ? HEADSET_MARGIN_RADIANS : 0),
      minHalfAngleRadians - Math.atan(1 / Math.max(elements[0], elements[5])),
    );
    const halfWidth = Math.tan(Math.atan(1 / elements[0]) + marginRadians);
    const halfHeight = Math.tan(Math.atan(1 / elements[5]) + marginRadians);
    const isRectangle = !isHeadset && pictureRadians / 2 + marginRadians < MAX_HALF_ANGLE_RADIANS;
    const fovRadians = isRectangle
      ? 2 * Math.atan(Math.hypot(halfWidth, halfHeight))
      : Math.min(pictureRadians + 2 * marginRadians, 2 * Math.PI);
    return {
      fovRadians,
      resolutionPixels: Math.round((pictureSize * fovRadians) / pictureRadians),
      aspectRatio: isRectangle ? halfWidth / halfHeight : 0,
    };
  }
}
