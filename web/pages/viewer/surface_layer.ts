// Draws the cameras' images as one surface, in three passes for each eye:
// 1. The opaque parts of all surfaces write their depths, moved slightly away from the eye.
// 2. Whatever is in front of that depth adds its weighted colour, its weight and its opacity to a floating-point target.
// 3. This mesh covers that part of the viewport, and divides the colours by the weights. It is drawn last, so no scenery covers a dancer.
import * as THREE from "three";
import type { SiteLayout } from "viewcast";
import { CameraSurface } from "./camera_surface.js";
import type { SurfaceImage } from "./surface_image.js";
import { RESOLVE_FRAGMENT_SHADER, VIEWPORT_VERTEX_SHADER } from "./surface_shaders.js";

type Stage = Pick<SiteLayout, "stage" | "stageYawRadians">;

/** `site` places an image that is relative to its studio. */
export interface PlacedImage {
  image: SurfaceImage;
  site: Stage;
}

export function getStageMatrix({ stage, stageYawRadians }: Stage): THREE.Matrix4 {
  return new THREE.Matrix4().makeRotationY(stageYawRadians).setPosition(...stage);
}

export function getCameraMatrix({
  image: { position, orientation, isStudioRelative },
  site,
}: PlacedImage): THREE.Matrix4 {
  const rotation = new THREE.Quaternion(orientation.x, orientation.y, orientation.z, orientation.w);
  const pose = new THREE.Matrix4().makeRotationFromQuaternion(rotation).setPosition(position.x, position.y, position.z);
  return isStudioRelative ? pose.premultiply(getStageMatrix(site)) : pose;
}

export class SurfaceLayer extends THREE.Mesh {
  /** From 0 to 1. A slow GPU gets larger cells with less. */
  detail = 1;
  readonly #region = new THREE.Vector4();
  readonly #surfaces: CameraSurface[] = [];
  readonly #scene = new THREE.Scene();
  readonly #eye = Object.assign(new THREE.Camera(), { matrixWorldAutoUpdate: false });
  readonly #sums = new THREE.WebGLRenderTarget(1, 1, {
    count: 2,
    type: THREE.HalfFloatType,
    minFilter: THREE.NearestFilter,
    magFilter: THREE.NearestFilter,
  });

  constructor() {
    super(new THREE.PlaneGeometry(2, 2));
    this.material = new THREE.ShaderMaterial({
      vertexShader: VIEWPORT_VERTEX_SHADER,
      fragmentShader: RESOLVE_FRAGMENT_SHADER,
      uniforms: {
        colorSums: { value: this.#sums.textures[0] },
        region: { value: this.#region },
        opacitySums: { value: this.#sums.textures[1] },
      },
      side: THREE.DoubleSide,
      forceSinglePass: true,
      transparent: true,
      depthTest: false,
    });
    Object.assign(this.#sums.textures[1] ?? {}, { format: THREE.RedFormat });
    Object.assign(this, { renderOrder: 1, frustumCulled: false, visible: false });
  }

  /** Replaces all images together. */
  showImages(placedImages: PlacedImage[]): void {
    const visibleImages = placedImages.filter(({ image }) => image.pointCount > 0);
    const images = new Set(visibleImages.map(({ image }) => image));
    for (const surface of this.#surfaces) if (surface.image && !images.has(surface.image)) surface.setImage(undefined);
    this.#scene.clear();
    for (const placed of visibleImages) {
      const surface = this.#findSurface(placed.image) ?? this.#findSurface(undefined) ?? this.#addSurface();
      surface.setImage(placed.image);
      surface.matrix.copy(getCameraMatrix(placed));
      surface.matrixWorldNeedsUpdate = true;
      this.#scene.add(surface);
    }
    this.visible = visibleImages.length > 0;
  }

  // The viewport and the camera differ for each eye of a headset.
  override onBeforeRender(renderer: THREE.WebGLRenderer, _scene: THREE.Scene, camera: THREE.Camera): void {
    const viewport = renderer.getCurrentViewport(new THREE.Vector4());
    this.#eye.projectionMatrix.copy(camera.projectionMatrix);
    this.#eye.matrixWorldInverse.multiplyMatrices(camera.matrixWorldInverse, this.matrixWorld);
    this.#eye.matrixWorld.copy(this.#eye.matrixWorldInverse).invert();
    const pixelsPerRadian = (viewport.height * camera.projectionMatrix.elements[5]) / 2;
    const bounds = new THREE.Box2();
    for (const surface of this.#surfaces) bounds.union(surface.prepareView(this.#eye, pixelsPerRadian, this.detail));
    this.#limitPasses(bounds, viewport);

    const [target, isXrEnabled] = [renderer.getRenderTarget(), renderer.xr.enabled];
    renderer.xr.enabled = false;
    for (const surface of this.#surfaces) surface.filterDepths(renderer);
    renderer.setRenderTarget(this.#sums);
    renderer.setClearColor(0, 0);
    renderer.render(this.#scene, this.#eye);
    renderer.xr.enabled = isXrEnabled;
    renderer.setRenderTarget(target);
    renderer.state.viewport(viewport);
  }

  // Dancers cover a small part of the viewport, and clearing and reading the sums costs more than drawing them.
  #limitPasses({ min, max }: THREE.Box2, { width, height }: THREE.Vector4): void {
    const size = new THREE.Vector2(width, height);
    const toPixels = (corner: THREE.Vector2) => corner.clampScalar(-1, 1).addScalar(1).multiply(size).divideScalar(2);
    const low = toPixels(min).floor();
    const extent = toPixels(max).ceil().max(low).sub(low);
    this.#sums.setSize(width, height);
    this.#sums.scissorTest = true;
    this.#sums.scissor.set(low.x, low.y, extent.x, extent.y);
    this.#region.copy(this.#sums.scissor).divide(new THREE.Vector4(width, height, width, height));
    (this.material as THREE.ShaderMaterial).uniformsNeedUpdate = true;
  }

  #findSurface(image: SurfaceImage | undefined): CameraSurface | undefined {
    return this.#surfaces.find((surface) => surface.image === image);
  }

  #addSurface(): CameraSurface {
    const surface = new CameraSurface();
    this.#surfaces.push(surface);
    return surface;
  }
}
