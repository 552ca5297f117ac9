// WebXR. The wearer starts where the screen's viewpoint was, with her real floor at the height of a stage. She can then
// align the picture with her room by squeezing a controller's grip:
// - With the controller on the floor, that height becomes the floor, for a headset whose own estimate is wrong.
// - Otherwise her position becomes the centre of the stage, and her direction its front, which is the studio's -Z.
//   The picture then follows the stage if that moves.
import * as THREE from "three";
import type { SiteLayout } from "viewcast";
import { getElement, getErrorMessage, showNotice } from "../dom.js";
import type { Picture } from "./picture.js";
import { getStageMatrix } from "./surface_layer.js";

// A controller that is nearer than this to the headset's floor is taken to touch the real one.
const MAX_FLOOR_ERROR_METERS = 0.3;

// The object's position on the floor and its heading, in its parent's coordinates.
function getFloorPose(object: THREE.Object3D): THREE.Matrix4 {
  const { y: yawRadians } = new THREE.Euler().setFromQuaternion(object.quaternion, "YXZ");
  return new THREE.Matrix4().makeRotationY(yawRadians).setPosition(object.position.x, 0, object.position.z);
}

export class Headset {
  /** That of the viewer's own studio, or else the one that was nearest when the session began. */
  #siteName: string | undefined;
  #sites: SiteLayout[] = [];
  #ownSiteName = "";
  #startPose = new THREE.Matrix4();
  /** From the headset's coordinates to the studio's, once the wearer has aligned them. */
  #roomPose: THREE.Matrix4 | undefined;
  #floorHeight = 0;

  constructor(
    private readonly picture: Picture,
    onStart: () => void,
  ) {
    const button = getElement("enter-vr");
    void navigator.xr?.isSessionSupported("immersive-vr").then((isSupported) => (button.hidden = !isSupported));
    button.onclick = () => {
      onStart();
      this.#startSession().catch((error: unknown) => showNotice(`VR cannot start: ${getErrorMessage(error)}`));
    };
  }

  /** The stages are in the camera's coordinates, so reflected in the mirror view. */
  setLayout(sites: SiteLayout[], ownSiteName: string): void {
    this.#sites = sites;
    this.#ownSiteName = ownSiteName;
    if (this.picture.renderer.xr.isPresenting) this.#placeRig();
  }

  async #startSession(): Promise<void> {
    const { camera, cameraRig, renderer } = this.picture;
    const session = await navigator.xr?.requestSession("immersive-vr", { requiredFeatures: ["local-floor"] });
    if (!session) return;
    const getDistance = ({ name, stage }: SiteLayout) =>
      name === this.#ownSiteName ? 0 : camera.position.distanceTo(new THREE.Vector3(...stage));
    this.#siteName = this.#sites.toSorted((left, right) => getDistance(left) - getDistance(right))[0]?.name;
    this.#startPose = getFloorPose(camera);
    this.#roomPose = undefined;
    this.#floorHeight = 0;
    this.#placeRig();
    session.addEventListener("squeeze", (event) => this.#alignRoom(event));
    session.addEventListener("end", () => {
      camera.position.applyMatrix4(cameraRig.matrixWorld);
      cameraRig.position.set(0, 0, 0);
      cameraRig.quaternion.identity();
    });
    await renderer.xr.setSession(session);
  }

  #alignRoom({ frame, inputSource }: XRInputSourceEvent): void {
    const space = this.picture.renderer.xr.getReferenceSpace();
    const grip = space && frame.getPose(inputSource.gripSpace ?? inputSource.targetRaySpace, space);
    if (!grip) return;
    const { y: height } = grip.transform.position;
    if (height < MAX_FLOOR_ERROR_METERS) this.#floorHeight = height;
    else this.#roomPose = getFloorPose(this.picture.camera).invert();
    this.#placeRig();
  }

  #placeRig(): void {
    const site = this.#sites.find(({ name }) => name === this.#siteName);
    const pose = site && this.#roomPose ? getStageMatrix(site).multiply(this.#roomPose) : this.#startPose;
    const { position, quaternion } = this.picture.cameraRig;
    position.setFromMatrixPosition(pose).setY((site?.stage[1] ?? 0) - this.#floorHeight);
    quaternion.setFromRotationMatrix(pose);
  }
}
