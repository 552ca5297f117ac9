"""One camera sees two whole, unoccluded dancers at 1.8 m and 4.5 m, with the background and the floor removed.

Expected (rgbd.h): locate_dancers finds the far dancer, as it does when the near one is absent.
"""

import array
import math

import viewcast
from harness.case import IS_CONTROL, run_case
from viewcast import rgbd

WIDTH, HEIGHT, FOCAL_LENGTH = 640, 576, 504
BODY_RADIUS, BODY_HEIGHT, CAMERA_HEIGHT = 0.17, 1.72, 0.9
NEAR_POSITION, FAR_POSITION = (-0.4, -1.8), (1.0, -4.5)


def render_cylinders(positions):
    depths = array.array("H", bytes(2 * WIDTH * HEIGHT))
    for x in range(WIDTH):
        slope = (x - WIDTH / 2) / FOCAL_LENGTH
        for center_x, center_z in positions:
            quadratic, linear = slope**2 + 1, slope * center_x - center_z
            discriminant = linear**2 - quadratic * (center_x**2 + center_z**2 - BODY_RADIUS**2)
            for y in range(HEIGHT if discriminant > 0 else 0):
                depth = (linear - math.sqrt(discriminant)) / quadratic
                if 0 < CAMERA_HEIGHT - (y - HEIGHT / 2) / FOCAL_LENGTH * depth < BODY_HEIGHT:
                    depths[y * WIDTH + x] = round(1000 * depth)
    return depths


def check_dancers():
    positions = [FAR_POSITION] if IS_CONTROL else [NEAR_POSITION, FAR_POSITION]
    pose = viewcast.Pose(position=(0, CAMERA_HEIGHT, 0))
    camera = rgbd.Camera(WIDTH, HEIGHT, pose, (FOCAL_LENGTH, FOCAL_LENGTH), (WIDTH / 2, HEIGHT / 2))
    layers = rgbd.Encoder().encode_image(camera, render_cylinders(positions), bytes(3 * WIDTH * HEIGHT))
    located = [(round(x, 1), round(z, 1)) for x, _, z in rgbd.locate_dancers([layers])]
    return len(located) == len(positions), f"dancers near {positions}", f"{located}"


run_case(check_dancers)
