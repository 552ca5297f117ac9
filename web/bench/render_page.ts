// The part of render_bench.ts that runs in the browser.
import * as THREE from "three";
import { BACKGROUND_COLOR } from "../pages/viewer/stages.js";
import { decodeSurfaceImage } from "../pages/viewer/surface_image.js";
import { SurfaceLayer, type PlacedImage } from "../pages/viewer/surface_layer.js";

/** A pinhole camera with its payload and its reference picture, both in Base64. */
export interface View {
  width: number;
  height: number;
  focalLength: number;
  principalPoint: [number, number];
  position: [number, number, number];
  orientation: [number, number, number, number];
  payload: string;
  reference: string;
}

export interface ViewScore {
  bestSinglePsnr: number;
  /** With the nearest 1, 2, 3, ... other cameras. */
  psnrs: number[];
  /** On only the reference's pixels that the best single camera covers: of that camera, and of all. */
  coveredPsnrs: number[];
  renderTimeMs: number;
  /** A PNG of the reference, the best single camera and all cameras, as a data URL. */
  pictureUrl: string;
}

const BACKGROUND = [16, 8, 0].map((shift) => (BACKGROUND_COLOR >> shift) & 255);

function decodeBase64(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

function createCamera({
  width,
  height,
  focalLength,
  principalPoint: [x, y],
  position,
  orientation,
}: View): THREE.Camera {
  const camera = new THREE.Camera();
  const [near, scale] = [0.1, 0.1 / focalLength];
  camera.projectionMatrix.makePerspective(-x * scale, (width - x) * scale, y * scale, (y - height) * scale, near, 200);
  camera.position.set(...position);
  camera.quaternion.set(...orientation);
  return camera;
}

// The error of every pixel that the reference knows counts, so holes and spill both cost. It is divided by the reference's foreground only, so
// the size of the picture does not matter. With `mask`, only the foreground that `mask` has drawn counts.
function computePsnr(picture: ImageData, reference: Uint8Array, mask?: ImageData): number {
  let [errorSum, pixelCount] = [0, 0];
  for (let offset = 0; offset < reference.length; offset += 4) {
    const isForeground = reference[offset + 3] === 255;
    if (!isForeground && reference[offset + 3] !== 0) continue;
    if (mask && (!isForeground || BACKGROUND.every((value, channel) => mask.data[offset + channel] === value)))
      continue;
    pixelCount += Number(isForeground);
    for (let channel = 0; channel < 3; ++channel) {
      const expected = (isForeground ? reference[offset + channel] : BACKGROUND[channel]) ?? 0;
      errorSum += ((picture.data[offset + channel] ?? 0) - expected) ** 2;
    }
  }
  return 10 * Math.log10((3 * pixelCount * 255 ** 2) / errorSum);
}

function createContext(width: number, height: number): CanvasRenderingContext2D {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  return canvas.getContext("2d", { willReadFrequently: true }) as CanvasRenderingContext2D;
}

function scoreView(renderer: THREE.WebGLRenderer, layer: SurfaceLayer, view: View, images: PlacedImage[]): ViewScore {
  const { width, height } = view;
  const scene = Object.assign(new THREE.Scene().add(layer), { background: new THREE.Color(BACKGROUND_COLOR) });
  const [camera, context, reference] = [
    createCamera(view),
    createContext(3 * width, height),
    decodeBase64(view.reference),
  ];
  renderer.setSize(width, height);
  const renderImages = (shownImages: PlacedImage[]) => {
    layer.showImages(shownImages);
    renderer.render(scene, camera);
    context.drawImage(renderer.domElement, 0, 0);
    return context.getImageData(0, 0, width, height);
  };
  const singles = images.map((image) => renderImages([image]));
  const singlePsnrs = singles.map((picture) => computePsnr(picture, reference));
  const bestSinglePsnr = Math.max(...singlePsnrs);
  const bestSingle = singles[singlePsnrs.indexOf(bestSinglePsnr)] as ImageData;
  const psnrs = images.map((_, index) => computePsnr(renderImages(images.slice(0, index + 1)), reference));
  const startMs = performance.now();
  const blended = renderImages(images);
  const renderTimeMs = performance.now() - startMs;
  for (const [index, picture] of [
    new ImageData(new Uint8ClampedArray(reference), width),
    bestSingle,
    blended,
  ].entries())
    context.putImageData(picture, index * width, 0);
  const coveredPsnrs = [bestSingle, blended].map((picture) => computePsnr(picture, reference, bestSingle));
  return { bestSinglePsnr, psnrs, coveredPsnrs, renderTimeMs, pictureUrl: context.canvas.toDataURL() };
}

export async function scoreViews(views: View[]): Promise<ViewScore[]> {
  const [renderer, layer] = [new THREE.WebGLRenderer(), new SurfaceLayer()];
  const site = { stage: [0, 0, 0], stageYawRadians: 0 } as const;
  const images = await Promise.all(views.map(({ payload }) => decodeSurfaceImage(decodeBase64(payload))));
  return views.map((view, viewIndex) => {
    const getDistance = ({ image }: PlacedImage) => new THREE.Vector3(...view.position).distanceTo(image.position);
    const others = images.filter((_, index) => index !== viewIndex).map((image) => ({ image, site }));
    others.sort((left, right) => getDistance(left) - getDistance(right));
    return scoreView(renderer, layer, view, others);
  });
}
