// The shaders that turn depth images into one blended surface. journal/surface-renderer.md has the measurements behind
// their constants.

const MAX_STEP_FUNCTION = `
  uniform float focalLength;
  // Points that are this many pixels apart and differ by more than the result in depth are on different surfaces.
  float getMaxStep(float depth, float pixelDistance) {
    return depth * clamp(4.0 * pixelDistance / focalLength, 0.03, 0.5);
  }`;

// Draws a plane over `region`: the left, bottom, width and height, as shares of the viewport.
export const VIEWPORT_VERTEX_SHADER = `
  uniform vec4 region;
  varying vec2 screenPosition;
  void main() {
    screenPosition = region.xy + uv * region.zw;
    gl_Position = vec4(2.0 * screenPosition - 1.0, 0.0, 1.0);
  }`;

// Runs once for each image, and writes the bits of two floats: the smoothed depth in metres, and a confidence from 0 to
// 1. Sensors measure hair, black cloth and outlines badly, which from the side looks like spikes. So a pixel's
// confidence falls with the steepness of its neighbourhood, and with the share of it that is on other surfaces.
export const FILTER_FRAGMENT_SHADER = `
  uniform highp usampler2D rawDepths;
  uniform float depthUnit;
  layout(location = 0) out highp uvec4 result;
  ${MAX_STEP_FUNCTION}
  const int RADIUS = 2;
  const float NEIGHBOUR_COUNT = float((2 * RADIUS + 1) * (2 * RADIUS + 1) - 1);
  // In metres of depth per metre across.
  const float FLAT_SLOPE = 1.25, STEEP_SLOPE = 3.75;

  float readDepth(ivec2 pixel) {
    if (any(lessThan(pixel, ivec2(0))) || any(greaterThanEqual(pixel, textureSize(rawDepths, 0)))) return 0.0;
    return float(texelFetch(rawDepths, pixel, 0).r) * depthUnit;
  }

  void main() {
    ivec2 pixel = ivec2(gl_FragCoord.xy);
    float depth = readDepth(pixel);
    result = uvec4(0u);
    if (depth == 0.0) return;
    float maxStep = getMaxStep(depth, 1.0);
    float joinedCount = 0.0, flatCount = 0.0, stepSum = 0.0;
    for (int y = -RADIUS; y <= RADIUS; ++y) {
      for (int x = -RADIUS; x <= RADIUS; ++x) {
        float depthStep = readDepth(pixel + ivec2(x, y)) - depth;
        if ((x == 0 && y == 0) || abs(depthStep) > maxStep) continue;
        float slope = abs(depthStep) * focalLength / (depth * length(vec2(x, y)));
        joinedCount += 1.0;
        flatCount += 1.0 - smoothstep(FLAT_SLOPE, STEEP_SLOPE, slope);
        stepSum += depthStep;
      }
    }
    float flatness = flatCount / max(joinedCount, 1.0);
    float smoothing = min(0.3 + 2.0 * (1.0 - flatness), 1.0);
    float confidence = flatness * flatness * joinedCount / NEIGHBOUR_COUNT;
    result.xy = floatBitsToUint(vec2(depth + smoothing * stepSum / (joinedCount + 1.0), confidence));
  }`;

// Needs no vertex buffer. Each cell of `cellSize` by `cellSize` pixels is a quad. A corner's depth is the mean of the
// adjoining cells that lie on the same surface, so quads join where the surface is continuous and separate where it is
// not, and a finger that is one cell wide keeps its width.
export const SURFACE_VERTEX_SHADER = `
  uniform highp usampler2D depths;
  uniform highp sampler2D rays;
  uniform float raySpacing;
  uniform int cellSize;
  uniform ivec2 cellCounts;
  // Between the lines of sight of the eye and the camera, at the image's centre.
  uniform float viewAngle;
  varying vec2 colorPosition;
  varying float weight;
  varying float opacity;
  ${MAX_STEP_FUNCTION}
  // Surfaces within this many metres behind the nearest are the same surface, as measured by other cameras.
  const float BLEND_DEPTH = 0.06;
  const float MIN_OCCLUDER_OPACITY = 0.8;
  // A camera whose pixels are wider than this many metres on the dancer weighs less.
  const float FINE_PIXEL_WIDTH = 0.006;
  // An error of depth does not show from within about this angle of the camera, so it needs no confidence.
  const float ALIGNED_RADIANS = 0.35;

  // A camera that looks from the side or from behind shows its errors of depth most, so it needs more confidence.
  float getOpacity(float confidence) {
    return mix(2.0, 1.0, smoothstep(0.8, 1.8, viewAngle)) * confidence + 1.0 / (1.0 + pow(viewAngle / ALIGNED_RADIANS, 4.0));
  }

  // Returns the depth and the confidence.
  vec2 readCell(ivec2 cell) {
    if (any(lessThan(cell, ivec2(0))) || any(greaterThanEqual(cell, cellCounts))) return vec2(0.0);
    ivec2 pixel = min(cell * cellSize + cellSize / 2, textureSize(depths, 0) - 1);
    return uintBitsToFloat(texelFetch(depths, pixel, 0).xy);
  }

  vec2 readRay(vec2 imagePosition) {
    vec2 node = (imagePosition - 0.5) / raySpacing;
    ivec2 low = clamp(ivec2(node), ivec2(0), textureSize(rays, 0) - 2);
    vec2 share = node - vec2(low);
    return mix(mix(texelFetch(rays, low, 0).xy, texelFetch(rays, low + ivec2(1, 0), 0).xy, share.x),
               mix(texelFetch(rays, low + ivec2(0, 1), 0).xy, texelFetch(rays, low + 1, 0).xy, share.x), share.y);
  }

  void main() {
    int cellIndex = gl_VertexID >> 2;
    ivec2 cell = ivec2(cellIndex % cellCounts.x, cellIndex / cellCounts.x);
    vec2 own = readCell(cell);
    gl_Position = vec4(2.0, 2.0, 2.0, 1.0);
    if (own.x == 0.0) return;
    #ifdef IS_DEPTH_PASS
      if (getOpacity(own.y) < MIN_OCCLUDER_OPACITY) return;
    #endif

    ivec2 corner = ivec2(gl_VertexID & 1, (gl_VertexID >> 1) & 1);
    ivec2 side = 2 * corner - 1;
    mat3x2 neighbours = mat3x2(readCell(cell + ivec2(side.x, 0)), readCell(cell + ivec2(0, side.y)), readCell(cell + side));
    vec3 isJoined = step(abs(vec2(1.0, 0.0) * neighbours - own.x), vec3(getMaxStep(own.x, float(cellSize))));
    float joinedCount = 1.0 + dot(isJoined, vec3(1.0));
    vec2 mean = (own + neighbours * isJoined) / joinedCount;
    float depth = mean.x, confidence = mean.y;

    // Convex corners of an outline move in and concave ones out, which turns a staircase into a diagonal.
    vec2 imagePosition = vec2((cell + corner) * cellSize);
    vec2 towardJoined = 0.25 * vec2(cellSize * side) * (isJoined.xy + isJoined.z - 1.0 - isJoined.yx);
    if (joinedCount == 1.0) imagePosition += towardJoined;
    colorPosition = imagePosition / vec2(textureSize(depths, 0));
    vec2 ray = readRay(joinedCount == 3.0 ? imagePosition - towardJoined : imagePosition);

    vec3 point = (modelViewMatrix * vec4(depth * vec3(ray.x, -ray.y, -1.0), 1.0)).xyz;
    vec3 sightLine = normalize(point);
    // The squared distance between the directions from the eye and from the camera: 0 if they agree, 4 if opposite.
    float divergence = 2.0 - 2.0 * dot(sightLine, normalize(point - modelViewMatrix[3].xyz));
    float resolution = clamp(FINE_PIXEL_WIDTH * focalLength / depth, 0.3, 1.0);
    // From 0.0003 to 400, so that the sums fit half-precision floats.
    weight = resolution * resolution * (confidence + 0.05) * pow(divergence + 0.05, -2.0);
    opacity = getOpacity(confidence);
    #ifdef IS_DEPTH_PASS
      point += sightLine * BLEND_DEPTH;
    #endif
    gl_Position = projectionMatrix * vec4(point, 1.0);
  }`;

export const DEPTH_FRAGMENT_SHADER = `
  layout(location = 1) out highp vec4 opacitySum;
  void main() {
    gl_FragColor = opacitySum = vec4(0.0);
  }`;

// The background of `colors` is transparent black, so it adds nothing to a filtered sample's colour or weight.
export const COLOR_FRAGMENT_SHADER = `
  uniform sampler2D colors;
  varying vec2 colorPosition;
  varying float weight;
  varying float opacity;
  layout(location = 1) out highp vec4 opacitySum;
  void main() {
    gl_FragColor = texture2D(colors, colorPosition) * weight;
    opacitySum = vec4(opacity);
  }`;

// Where several cameras agree on a doubtful surface, their opacities add up and it shows.
export const RESOLVE_FRAGMENT_SHADER = `
  uniform highp sampler2D colorSums;
  uniform highp sampler2D opacitySums;
  varying vec2 screenPosition;
  void main() {
    vec4 sum = texture2D(colorSums, screenPosition);
    if (sum.a == 0.0) discard;
    gl_FragColor = vec4(sum.rgb / sum.a, smoothstep(0.1, 1.0, texture2D(opacitySums, screenPosition).r));
  }`;
