// Shows one instant at a time: its clouds replace those of the previous instant together.
import * as THREE from "three";
import type { PointCloud } from "viewcast";

// A round splat of 1.5 times the point spacing covers the diagonal gaps between neighbours.
const VERTEX_SHADER = `
  uniform float pixelsPerRadian;
  uniform float pointSpacing;
  uniform bool isReflection;
  attribute vec3 pointColor;
  varying vec4 splatColor;
  void main() {
    vec4 viewPosition = modelViewMatrix * vec4(position * vec3(1.0, isReflection ? -1.0 : 1.0, 1.0), 1.0);
    // Moves coarse splats back along the line of sight, so that they do not hide the finer ones of another camera.
    viewPosition.xyz += normalize(viewPosition.xyz) * pointSpacing;
    gl_Position = projectionMatrix * viewPosition;
    gl_PointSize = max(1.5, 1.5 * pointSpacing * pixelsPerRadian / -viewPosition.z);
    splatColor = vec4(pointColor, isReflection ? 0.26 * (1.0 - position.y / 0.8) : 1.0);
    // A clipped point costs a software renderer much less than a discarded one.
    if (splatColor.a <= 0.0 || (isReflection && position.y < 0.0)) gl_Position = vec4(2.0, 2.0, 2.0, 1.0);
  }`;
const FRAGMENT_SHADER = `
  uniform vec3 floorColor;
  varying vec4 splatColor;
  void main() {
    if (length(gl_PointCoord - 0.5) > 0.5) discard;
    gl_FragColor = vec4(mix(floorColor, splatColor.rgb, splatColor.a), 1.0);
  }`;

export class PointCloudLayer extends THREE.Group {
  pointCount = 0;
  /** By stream. */
  shownClouds = new Map<string, PointCloud>();
  readonly #materials = [false, true].map(
    (isReflection) =>
      new THREE.ShaderMaterial({
        vertexShader: VERTEX_SHADER,
        fragmentShader: FRAGMENT_SHADER,
        uniforms: {
          pixelsPerRadian: { value: 0 },
          pointSpacing: { value: 0 },
          isReflection: { value: isReflection },
          floorColor: { value: new THREE.Vector3(0.05, 0.07, 0.13) },
        },
      }),
  );
  readonly #geometries: THREE.BufferGeometry[] = [];

  /** `clouds` is by stream. */
  showClouds(clouds: Map<string, PointCloud>): void {
    this.shownClouds = clouds;
    for (const geometry of this.#geometries.splice(0)) geometry.dispose();
    this.clear();
    this.pointCount = 0;
    for (const cloud of clouds.values()) {
      const geometry = new THREE.BufferGeometry()
        .setAttribute("position", new THREE.BufferAttribute(cloud.positions, 3))
        .setAttribute("pointColor", new THREE.BufferAttribute(cloud.colors, 3, true));
      for (const material of this.#materials) this.add(createPoints(geometry, material, cloud.pointSpacing));
      this.#geometries.push(geometry);
      this.pointCount += cloud.positions.length / 3;
    }
  }
}

function createPoints(
  geometry: THREE.BufferGeometry,
  material: THREE.ShaderMaterial,
  pointSpacing: number,
): THREE.Points {
  const points = new THREE.Points(geometry, material);
  points.frustumCulled = false;
  // The viewport and the projection differ for each eye of a headset.
  points.onBeforeRender = (renderer, _scene, camera) => {
    const viewportHeight = renderer.getCurrentViewport(new THREE.Vector4()).w;
    const pixelsPerRadian = (viewportHeight * camera.projectionMatrix.elements[5]) / 2;
    Object.assign(material.uniforms.pixelsPerRadian ?? {}, { value: pixelsPerRadian });
    Object.assign(material.uniforms.pointSpacing ?? {}, { value: pointSpacing });
    material.uniformsNeedUpdate = true;
  };
  return points;
}
