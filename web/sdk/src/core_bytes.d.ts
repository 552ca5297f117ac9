// build.js embeds these files in the package's module, so that no bundler can separate them from it.
declare module "viewcast_core.wasm" {
  const bytes: Uint8Array<ArrayBuffer>;
  export default bytes;
}

declare module "viewcast_payload.wasm" {
  const bytes: Uint8Array<ArrayBuffer>;
  export default bytes;
}
