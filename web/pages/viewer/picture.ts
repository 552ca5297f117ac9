// The canvas, its WebGL context and the viewpoint's camera. A context that the browser does not restore is replaced.
import * as THREE from "three";
import { getElement, getErrorMessage } from "../dom.js";
import { RenderThrottle } from "./render_throttle.js";
import { BACKGROUND_COLOR } from "./stages.js";

// Across the picture's shorter side.
const FOV_RADIANS = 0.8;
const CONTEXT_RETRY_MS = 3000;

function createRenderer(canvas: HTMLElement): THREE.WebGLRenderer {
  const renderer = new THREE.WebGLRenderer({ canvas: canvas as HTMLCanvasElement, antialias: true });
  if (!["EXT_color_buffer_float", "EXT_color_buffer_half_float"].some((name) => renderer.extensions.has(name)))
    throw new Error("This browser's WebGL cannot draw to floating-point textures.");
  renderer.xr.enabled = true;
  return renderer;
}

export class Picture {
  readonly camera = new THREE.PerspectiveCamera(undefined, 1, 0.1, 200);
  /** WebXR poses are relative to the camera's parent. */
  readonly cameraRig = new THREE.Group().add(this.camera);
  /** Its children are in the shared space. The mirror view reflects it in the plane x = 0, but not the camera. */
  readonly space = new THREE.Group();
  readonly throttle = new RenderThrottle();
  renderer = createRenderer(getElement("scene"));
  /** Why there is no picture. */
  problem: string | undefined;
  /** Called before each rendering, apart from those for a headset. */
  onAdvance: ((elapsedSeconds: number) => void) | undefined;
  onRender: (() => void) | undefined;
  readonly #scene = new THREE.Scene().add(this.cameraRig, this.space);
  #retryTimer: ReturnType<typeof setTimeout> | undefined;

  constructor() {
    this.#scene.background = new THREE.Color(BACKGROUND_COLOR);
    this.#scene.fog = new THREE.Fog(BACKGROUND_COLOR, 8, 30);
    this.#startRendering();
    // Resizing clears the canvas, after this frame's rendering.
    new ResizeObserver(() => {
      this.#resizeCanvas();
      if (!this.renderer.xr.isPresenting) this.renderer.render(this.#scene, this.camera);
    }).observe(getElement("picture"));
  }

  /** The camera's pose in the shared space. In the mirror view, that is its reflection. */
  getEyePose(): { position: THREE.Vector3; orientation: THREE.Quaternion } {
    const sign = this.space.scale.x;
    const { x, y, z, w } = this.camera.getWorldQuaternion(new THREE.Quaternion());
    return {
      position: this.camera.getWorldPosition(new THREE.Vector3()).multiply(this.space.scale),
      orientation: new THREE.Quaternion(x, sign * y, sign * z, w),
    };
  }

  /** In the shared space. */
  getFrustum(): THREE.Frustum {
    const { projectionMatrix, matrixWorldInverse } = this.camera;
    const matrix = projectionMatrix.clone().multiply(matrixWorldInverse).scale(this.space.scale);
    return new THREE.Frustum().setFromProjectionMatrix(matrix);
  }

  #startRendering(): void {
    const { renderer } = this;
    this.#resizeCanvas();
    renderer.xr.addEventListener("sessionend", () => this.#resizeCanvas());
    renderer.domElement.addEventListener("webglcontextlost", () =>
      this.#handleContextLoss("The picture is restarting."),
    );
    renderer.domElement.addEventListener("webglcontextrestored", () => {
      clearTimeout(this.#retryTimer);
      this.problem = undefined;
    });
    let previousTimeMs = performance.now();
    renderer.setAnimationLoop(() => {
      const timeMs = performance.now();
      if (!this.throttle.admitFrame(timeMs, !renderer.xr.isPresenting)) return;
      if (!renderer.xr.isPresenting) this.onAdvance?.((timeMs - previousTimeMs) / 1000);
      previousTimeMs = timeMs;
      renderer.render(this.#scene, this.camera);
      this.onRender?.();
    });
  }

  #handleContextLoss(remedy: string): void {
    this.problem = `The browser has reset the graphics card. ${remedy}`;
    clearTimeout(this.#retryTimer);
    this.#retryTimer = setTimeout(() => this.#replaceCanvas(), CONTEXT_RETRY_MS);
  }

  // A canvas never gets a second context.
  #replaceCanvas(): void {
    const previous = this.renderer;
    try {
      this.renderer = createRenderer(previous.domElement.cloneNode() as HTMLElement);
    } catch (error) {
      this.#handleContextLoss(`Restart the browser if this lasts: ${getErrorMessage(error)}`);
      return;
    }
    previous.domElement.replaceWith(this.renderer.domElement);
    void previous.xr.getSession()?.end();
    previous.dispose();
    this.problem = undefined;
    this.#startRendering();
  }

  #resizeCanvas(): void {
    const { renderer, camera } = this;
    if (renderer.xr.isPresenting) return;
    renderer.setPixelRatio(Math.min(devicePixelRatio, 2));
    const { clientWidth, clientHeight } = getElement("picture");
    renderer.setSize(clientWidth, clientHeight, false);
    camera.aspect = Math.max(clientWidth, 1) / Math.max(clientHeight, 1);
    camera.fov = THREE.MathUtils.radToDeg(2 * Math.atan(Math.tan(FOV_RADIANS / 2) / Math.min(camera.aspect, 1)));
    camera.updateProjectionMatrix();
  }
}
