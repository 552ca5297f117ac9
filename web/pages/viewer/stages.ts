// The scenery: a floor grid, and for each site a lit stage, its name, and its cameras in the colour of their state.
import * as THREE from "three";
import type { CameraLayout, SiteLayout } from "viewcast";
import type { ViewState } from "./view_state.js";

/** A middle grey, on which both black and white clothes show. */
export const BACKGROUND_COLOR = 0x767c88;
const FLOOR_RADIUS = 24;
const STAGE_RADIUS = 2.3;
const FRUSTUM_DEPTH = 0.06;
const LABEL_HEIGHT = 0.275;
const LABEL_FONT = "600 72px Inter, system-ui, sans-serif";
const LABEL_HEIGHT_PIXELS = 128;
// The names of stages that are nearer than this to each other are stacked.
const SHARED_FLOOR_DISTANCE = 1.5;
const STATE_COLORS = {
  unranked: 0x2c3854,
  joining: 0xffc45c,
  granted: 0x4fdca4,
  coarse: 0xffc45c,
  "off-air": 0x6cb8ff,
  refused: 0xff7085,
};

function paintTexture(
  width: number,
  height: number,
  paint: (context: CanvasRenderingContext2D) => void,
): THREE.Texture {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  paint(canvas.getContext("2d") as CanvasRenderingContext2D);
  return Object.assign(new THREE.CanvasTexture(canvas), { colorSpace: THREE.SRGBColorSpace });
}

function paintStageLight(context: CanvasRenderingContext2D): void {
  const gradient = context.createRadialGradient(256, 256, 0, 256, 256, 256);
  const stops = [
    [0, 0.24],
    [0.84, 0.05],
    [0.885, 0.14],
    [0.892, 0.9],
    [0.902, 0.9],
    [0.91, 0.12],
    [1, 0],
  ] as const;
  for (const [offset, opacity] of stops) gradient.addColorStop(offset, `rgba(214, 228, 255, ${opacity})`);
  context.fillStyle = gradient;
  context.fillRect(0, 0, 512, 512);
}

// Short lines, because a software renderer shades a textured floor too slowly, and clips long lines wrongly.
function createFloor(): THREE.LineSegments {
  const points: THREE.Vector3[] = [];
  for (let x = -FLOOR_RADIUS; x <= FLOOR_RADIUS; ++x) {
    for (let z = -FLOOR_RADIUS; z < FLOOR_RADIUS; ++z) {
      points.push(new THREE.Vector3(x, 0, z), new THREE.Vector3(x, 0, z + 1));
      points.push(new THREE.Vector3(z, 0, x), new THREE.Vector3(z + 1, 0, x));
    }
  }
  return new THREE.LineSegments(
    new THREE.BufferGeometry().setFromPoints(points),
    new THREE.LineBasicMaterial({ color: 0x666c78 }),
  );
}

function createLabel(text: string): THREE.Sprite {
  const ruler = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
  ruler.font = LABEL_FONT;
  const width = Math.ceil(ruler.measureText(text).width) + 16;
  const map = paintTexture(width, LABEL_HEIGHT_PIXELS, (context) => {
    Object.assign(context, { font: LABEL_FONT, fillStyle: "#ffffff", textAlign: "center" });
    context.fillText(text, width / 2, 88);
  });
  const label = new THREE.Sprite(new THREE.SpriteMaterial({ map, depthWrite: false }));
  const aspect = width / LABEL_HEIGHT_PIXELS;
  const height = Math.min(LABEL_HEIGHT, (1.4 * STAGE_RADIUS) / aspect);
  label.scale.set(height * aspect, height, 1);
  return label;
}

function createFrustum(camera: CameraLayout) {
  const x = FRUSTUM_DEPTH * Math.tan(camera.horizontalFovRadians / 2);
  const y = FRUSTUM_DEPTH * Math.tan(camera.verticalFovRadians / 2);
  const getCorner = (index: number) =>
    new THREE.Vector3(index % 4 < 2 ? x : -x, (index + 1) % 4 < 2 ? y : -y, -FRUSTUM_DEPTH);
  const points = [0, 1, 2, 3].flatMap((index) => [
    new THREE.Vector3(),
    getCorner(index),
    getCorner(index),
    getCorner(index + 1),
  ]);
  const frustum = new THREE.LineSegments(
    new THREE.BufferGeometry().setFromPoints(points),
    new THREE.LineBasicMaterial(),
  );
  frustum.position.set(...camera.position);
  frustum.quaternion.set(...camera.orientation);
  return frustum;
}

export class StageLayer extends THREE.Group {
  readonly #frustums = new Map<string, ReturnType<typeof createFrustum>>();
  readonly #resources: { dispose(): void }[] = [];
  readonly #floor = createFloor();
  readonly #lightGeometry = new THREE.PlaneGeometry(2 * STAGE_RADIUS, 2 * STAGE_RADIUS).rotateX(-Math.PI / 2);
  readonly #lightMaterial = new THREE.MeshBasicMaterial({
    map: paintTexture(512, 512, paintStageLight),
    transparent: true,
    depthWrite: false,
  });

  constructor(private readonly showsCameras: boolean) {
    super();
  }

  setLayout(sites: SiteLayout[]): void {
    for (const resource of this.#resources.splice(0)) resource.dispose();
    this.#frustums.clear();
    this.clear().add(this.#floor);
    for (const [index, site] of sites.entries()) {
      const sharesFloor = ({ stage }: SiteLayout) =>
        Math.hypot(stage[0] - site.stage[0], stage[2] - site.stage[2]) < SHARED_FLOOR_DISTANCE;
      const light = new THREE.Mesh(this.#lightGeometry, this.#lightMaterial);
      light.position.set(...site.stage).y += 0.002;
      const label = createLabel(site.name);
      label.position.set(...site.stage).y += 2.2 + LABEL_HEIGHT * sites.slice(0, index).filter(sharesFloor).length;
      this.add(light, label);
      this.#resources.push(label.material, label.material.map as THREE.Texture);
      for (const camera of this.showsCameras ? site.cameras : []) {
        const frustum = createFrustum(camera);
        this.add(frustum);
        this.#frustums.set(camera.stream, frustum);
        this.#resources.push(frustum.geometry, frustum.material);
      }
    }
  }

  showStates(view: ViewState): void {
    for (const [stream, frustum] of this.#frustums)
      frustum.material.color.set(STATE_COLORS[view.getAppearance(stream)]);
  }
}
