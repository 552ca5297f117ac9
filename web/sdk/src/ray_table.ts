// The viewing ray of each pixel under lens distortion. src/sdk/rgbd/ray_table.h explains the method.
import type { DepthImage } from "./depth_image.js";

const SPACING = 8;
const MAX_ITERATION_COUNT = 12;
const TOLERANCE = 1e-5;
const DELTA = 1e-6;

interface Point {
  x: number;
  y: number;
}
type Lens = (x: number, y: number) => Point;

function createLens([k1 = 0, k2 = 0, p1 = 0, p2 = 0, k3 = 0, k4 = 0, k5 = 0, k6 = 0]: number[]): Lens {
  return (x, y) => {
    const r2 = x * x + y * y;
    const radial = (1 + r2 * (k1 + r2 * (k2 + r2 * k3))) / (1 + r2 * (k4 + r2 * (k5 + r2 * k6)));
    const scale = radial + 2 * (p2 * x + p1 * y);
    return { x: x * scale + p2 * r2, y: y * scale + p1 * r2 };
  };
}

function undistortPoint(distortRay: Lens, point: Point): Point {
  let { x, y } = point;
  for (let iteration = 0; iteration < MAX_ITERATION_COUNT; ++iteration) {
    const image = distortRay(x, y);
    const error = { x: image.x - point.x, y: image.y - point.y };
    if (error.x ** 2 + error.y ** 2 < TOLERANCE ** 2) return { x, y };
    const right = distortRay(x + DELTA, y);
    const below = distortRay(x, y + DELTA);
    // The columns of the Jacobian.
    const byX = { x: (right.x - image.x) / DELTA, y: (right.y - image.y) / DELTA };
    const byY = { x: (below.x - image.x) / DELTA, y: (below.y - image.y) / DELTA };
    const determinant = byX.x * byY.y - byY.x * byX.y;
    if (determinant <= 0 || byX.x + byY.y <= 0) break;
    x -= (byY.y * error.x - byY.x * error.y) / determinant;
    y -= (byX.x * error.y - byX.y * error.x) / determinant;
  }
  return { x: NaN, y: NaN };
}

function interpolateNodes(nodes: Float32Array, index: number, distance: number, pixel: number): number {
  const first = nodes[index] ?? NaN;
  return first + ((nodes[index + distance] ?? NaN) - first) * ((pixel % SPACING) / SPACING);
}

/** The rays of every `spacing`-th pixel of every `spacing`-th row. Those between them are interpolated linearly. */
export interface RayLattice {
  columnCount: number;
  rowCount: number;
  spacing: number;
  /** x (right) and y (down) of each node at a depth of 1, or NaN where the lens model has no inverse. */
  rays: Float32Array<ArrayBuffer>;
}

type Intrinsics = Pick<DepthImage, "width" | "height" | "focalLength" | "principalPoint" | "distortion">;

export function computeRayLattice({ width, height, focalLength, principalPoint, distortion }: Intrinsics): RayLattice {
  const countNodes = (size: number) => Math.floor((size - 1) / SPACING) + 2;
  const [columnCount, rowCount] = [countNodes(width), countNodes(height)];
  const rays = new Float32Array(2 * columnCount * rowCount);
  const lens = createLens(distortion);
  for (let row = 0, offset = 0; row < rowCount; ++row) {
    for (let column = 0; column < columnCount; ++column) {
      const ray = undistortPoint(lens, {
        x: (column * SPACING + 0.5 - principalPoint.x) / focalLength.x,
        y: (row * SPACING + 0.5 - principalPoint.y) / focalLength.y,
      });
      rays[offset++] = ray.x;
      rays[offset++] = ray.y;
    }
  }
  return { columnCount, rowCount, spacing: SPACING, rays };
}

export class RayTable {
  // x and y of each node.
  readonly #nodes: Float32Array;
  readonly #row: Float32Array;

  constructor(intrinsics: Intrinsics) {
    const { columnCount, rays } = computeRayLattice(intrinsics);
    this.#nodes = rays;
    this.#row = new Float32Array(2 * columnCount);
  }

  selectRow(y: number): void {
    const { length } = this.#row;
    const start = Math.floor(y / SPACING) * length;
    for (let index = 0; index < length; ++index)
      this.#row[index] = interpolateNodes(this.#nodes, start + index, length, y);
  }

  /** Axis 0 points right and axis 1 down, at a depth of 1. NaN where the lens model has no inverse. */
  getRayComponent(x: number, axis: 0 | 1): number {
    return interpolateNodes(this.#row, 2 * ((x / SPACING) | 0) + axis, 2, x);
  }
}
