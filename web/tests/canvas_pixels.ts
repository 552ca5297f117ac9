// Runs in the page. Returns red, green and blue of each pixel in the middle row of
// the next rendering, whose buffer is valid only until its task ends.
export function readMiddleRow(): Promise<number[][]> {
  const canvas = document.getElementById("scene") as HTMLCanvasElement;
  canvas.removeAttribute("aria-label");
  return new Promise((resolve) =>
    new MutationObserver((_records, observer) => {
      observer.disconnect();
      const copy = Object.assign(document.createElement("canvas"), { width: canvas.width, height: 1 });
      const context = copy.getContext("2d") as CanvasRenderingContext2D;
      context.drawImage(canvas, 0, -Math.floor(canvas.height / 2));
      const { data } = context.getImageData(0, 0, canvas.width, 1);
      resolve(Array.from({ length: canvas.width }, (_, x) => [...data.subarray(4 * x, 4 * x + 3)]));
    }).observe(canvas, { attributeFilter: ["aria-label"] }),
  );
}
