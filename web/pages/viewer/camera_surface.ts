// One camera's image on the GPU, and the two meshes that draw it.
import * as THREE from "three";
import type { SurfaceImage } from "./surface_image.js";
import {
  COLOR_FRAGMENT_SHADER,
  DEPTH_FRAGMENT_SHADER,
  FILTER_FRAGMENT_SHADER,
  VIEWPORT_VERTEX_SHADER,
  SURFACE_VERTEX_SHADER,
} from "./surface_shaders.js";

// A larger image gets larger cells. Its colours keep their resolution.
const MAX_CELL_COUNT = 2 ** 18;
// Cells grow until they would exceed this many pixels on the screen.
const MAX_CELL_PIXELS = 3;
// A camera that looks from further round than this adds little, so its cells may be twice as wide.
const REAR_VIEW_RADIANS = 1.6;
// Cells that are widened to save time stay narrower than a wrist, or limbs would break up.
const MAX_COARSE_CELL_METERS = 0.035;
const QUAD_CORNERS = [0, 1, 2, 2, 1, 3];

function createQuadIndexes(): THREE.BufferAttribute {
  const indexes = new Uint32Array(QUAD_CORNERS.length * MAX_CELL_COUNT);
  for (let cell = 0, offset = 0; cell < MAX_CELL_COUNT; ++cell) {
    for (const corner of QUAD_CORNERS) indexes[offset++] = 4 * cell + corner;
  }
  return new THREE.BufferAttribute(indexes, 1);
}

const quadIndexes = createQuadIndexes();

export class CameraSurface extends THREE.Object3D {
  image: SurfaceImage | undefined;
  readonly #geometry = new THREE.BufferGeometry().setIndex(quadIndexes);
  readonly #filteredDepths = new THREE.WebGLRenderTarget(1, 1, {
    format: THREE.RGIntegerFormat,
    type: THREE.UnsignedIntType,
    minFilter: THREE.NearestFilter,
    magFilter: THREE.NearestFilter,
    depthBuffer: false,
  });
  readonly #filter: THREE.Mesh;
  readonly #box = new THREE.Box3();
  #isFiltered = false;
  readonly #uniforms = {
    depths: { value: this.#filteredDepths.texture },
    rawDepths: { value: new THREE.Texture() },
    colors: { value: new THREE.Texture() },
    rays: { value: new THREE.Texture() },
    region: { value: new THREE.Vector4(0, 0, 1, 1) },
    raySpacing: { value: 1 },
    depthUnit: { value: 1 },
    focalLength: { value: 1 },
    viewAngle: { value: 0 },
    cellSize: { value: 1 },
    cellCounts: { value: new Int32Array(2) },
  };

  constructor() {
    super();
    this.matrixAutoUpdate = false;
    const material = new THREE.ShaderMaterial({
      glslVersion: THREE.GLSL3,
      vertexShader: VIEWPORT_VERTEX_SHADER,
      fragmentShader: FILTER_FRAGMENT_SHADER,
      uniforms: this.#uniforms,
    });
    this.#filter = Object.assign(new THREE.Mesh(new THREE.PlaneGeometry(2, 2), material), { frustumCulled: false });
    this.#addPass(0, { fragmentShader: DEPTH_FRAGMENT_SHADER, defines: { IS_DEPTH_PASS: 1 }, colorWrite: false });
    this.#addPass(1, {
      fragmentShader: COLOR_FRAGMENT_SHADER,
      depthWrite: false,
      blending: THREE.CustomBlending,
      blendSrc: THREE.OneFactor,
      blendDst: THREE.OneFactor,
    });
  }

  /** Releases the previous image's textures. */
  setImage(image: SurfaceImage | undefined): void {
    if (image === this.image) return;
    this.image = image;
    const { rawDepths, colors, rays } = this.#uniforms;
    for (const { value } of [rawDepths, colors, rays]) value.dispose();
    if (!image) return;
    const { width, height, lattice } = image;
    rawDepths.value = new THREE.DataTexture(
      image.depths,
      width,
      height,
      THREE.RedIntegerFormat,
      THREE.UnsignedShortType,
    );
    rays.value = new THREE.DataTexture(
      lattice.rays,
      lattice.columnCount,
      lattice.rowCount,
      THREE.RGFormat,
      THREE.FloatType,
    );
    colors.value = Object.assign(new THREE.DataTexture(image.colors, image.colorWidth, image.colorHeight), {
      magFilter: THREE.LinearFilter,
      minFilter: THREE.LinearMipmapNearestFilter,
      generateMipmaps: true,
    });
    for (const { value } of [rawDepths, colors, rays]) value.needsUpdate = true;
    this.#uniforms.raySpacing.value = lattice.spacing;
    this.#uniforms.depthUnit.value = image.depthUnit;
    this.#uniforms.focalLength.value = image.focalLength.y;
    this.#box.setFromArray(image.bounds);
    this.#isFiltered = false;
  }

  /** Changes the renderer's target, unless the image has been filtered before. */
  filterDepths(renderer: THREE.WebGLRenderer): void {
    if (!this.image || this.#isFiltered) return;
    this.#isFiltered = true;
    this.#filteredDepths.setSize(this.image.width, this.image.height);
    renderer.setRenderTarget(this.#filteredDepths);
    renderer.render(this.#filter, new THREE.Camera());
  }

  /**
   * Selects the size of the cells, and returns a box in clip coordinates that holds the surface. `eye` is in the
   * coordinates of this object's parent.
   */
  prepareView(eye: THREE.Camera, pixelsPerRadian: number, detail: number): THREE.Box2 {
    const bounds = new THREE.Box2();
    if (!this.image) return bounds;
    const { width, height, meanDepth, focalLength } = this.image;
    const box = this.#box;
    const center = box.getCenter(new THREE.Vector3());
    const toEye = eye.matrixWorldInverse.clone().multiply(this.matrix);
    const sightLine = center.clone().sub(new THREE.Vector3().applyMatrix4(toEye.clone().invert()));
    const viewAngle = (this.#uniforms.viewAngle.value = sightLine.angleTo(center));
    const fineWidth = (MAX_CELL_PIXELS * sightLine.length()) / pixelsPerRadian;
    const coarseWidth = Math.min(
      (fineWidth * (viewAngle > REAR_VIEW_RADIANS ? 2 : 1)) / detail,
      MAX_COARSE_CELL_METERS,
    );
    const pixelCount = Math.floor((Math.max(fineWidth, coarseWidth) * focalLength.y) / meanDepth);
    let cellSize = THREE.MathUtils.clamp(pixelCount, 1, Math.max(width, height));
    const countCells = () => Math.ceil(width / cellSize) * Math.ceil(height / cellSize);
    while (countCells() > MAX_CELL_COUNT) ++cellSize;
    this.#uniforms.cellSize.value = cellSize;
    this.#uniforms.cellCounts.value.set([Math.ceil(width / cellSize), Math.ceil(height / cellSize)]);
    this.#geometry.setDrawRange(0, QUAD_CORNERS.length * countCells());

    // The box is around the pixels' centres, and their cells reach further.
    const { min, max } = box
      .clone()
      .expandByScalar((-box.min.z * cellSize) / focalLength.y)
      .applyMatrix4(toEye);
    if (min.z >= 0) return bounds;
    if (max.z >= 0) return bounds.set(new THREE.Vector2(-1, -1), new THREE.Vector2(1, 1));
    const projected = new THREE.Box3(min, max).applyMatrix4(eye.projectionMatrix);
    return bounds.set(new THREE.Vector2().copy(projected.min), new THREE.Vector2().copy(projected.max));
  }

  #addPass(renderOrder: number, parameters: THREE.ShaderMaterialParameters): void {
    const material = new THREE.ShaderMaterial({
      vertexShader: SURFACE_VERTEX_SHADER,
      uniforms: this.#uniforms,
      side: THREE.DoubleSide,
      ...parameters,
    });
    this.add(Object.assign(new THREE.Mesh(this.#geometry, material), { renderOrder, frustumCulled: false }));
  }
}
