export { decodeDepthImage, type DepthImage } from "./depth_image.js";
export { decodePointCloud, type PointCloud, type StagePlacement } from "./point_cloud.js";
export { computeRayLattice, type RayLattice } from "./ray_table.js";
export type * from "./types.js";
export { Viewer } from "./viewer.js";
