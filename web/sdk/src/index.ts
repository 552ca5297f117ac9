export { decodePointCloud, type PointCloud } from "./point_cloud.js";
export type * from "./types.js";
export { Viewer } from "./viewer.js";
