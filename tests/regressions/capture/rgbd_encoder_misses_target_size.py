"""The RGB-D encoder has constant target sizes for a steady 640x576 scene with 3 mm of depth noise. Each target is
reachable.

Expected (rgbd.h): layer 2 never exceeds its target size, also right after the target has changed.
"""

import array
import math
import random

import viewcast
from harness.case import IS_CONTROL, run_case
from viewcast import rgbd

WIDTH, HEIGHT, RADIUS = 640, 576, 280
CAMERA = rgbd.Camera(WIDTH, HEIGHT, viewcast.Pose(position=(0, 0, 0)), (504, 504), (320, 288))


def make_images(center_x):
    depths, colors = array.array("H", bytes(2 * WIDTH * HEIGHT)), bytearray(3 * WIDTH * HEIGHT)
    for index in range(WIDTH * HEIGHT):
        y, x = divmod(index, WIDTH)
        if (squared_height := RADIUS**2 - (2 * (x - center_x)) ** 2 - (y - 288) ** 2) > 0:
            depths[index] = int(2500 - math.sqrt(squared_height) + random.gauss(0, 3))
            luma = 128 + 60 * math.sin(x / 9) * math.cos(y / 13)
            colors[3 * index : 3 * index + 3] = [int(luma + random.gauss(0, 5)) for _ in range(3)]
    return depths, colors


def measure_sizes(images, target_size):
    encoder = rgbd.Encoder()
    encoder.set_target_sizes([0, 4000, target_size])
    return [len(encoder.encode_image(CAMERA, *images[index % len(images)])[2]) for index in range(75)][15:]


def check_sizes():
    random.seed(1)
    images = [make_images(320 + 3 * abs(index - 6)) for index in range(12)]
    print("the coarsest coding has", max(measure_sizes(images, 1)), "bytes")
    mean_ratios, max_ratios = {}, {}
    for target_size in range(8000, 20_000, 1000) if IS_CONTROL else range(3000, 6000, 250):
        sizes = measure_sizes(images, target_size)
        mean_ratios[target_size], max_ratios[target_size] = sum(sizes) / 60 / target_size, max(sizes) / target_size
        print(f"target {target_size}: mean {sum(sizes) // 60}, minimum {min(sizes)}, maximum {max(sizes)}")
    encoder = rgbd.Encoder()
    for index in range(360):
        if index % 6 == 0:
            target_size = round((8000 if IS_CONTROL else 2600) * 10 ** random.random())
            encoder.set_target_sizes([0, 4000, target_size])
        max_ratios[-index] = len(encoder.encode_image(CAMERA, *images[index % 12])[2]) / target_size
    return (
        max(max_ratios.values()) <= 1,
        "at most the target in every frame",
        f"{max(mean_ratios.values()):.2f} and {max(max_ratios.values()):.2f} times",
    )


run_case(check_sizes)
