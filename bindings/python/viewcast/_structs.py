"""The structs of viewcast.h. A test compares each size and offset with the C compiler's."""

from ctypes import (
    POINTER,
    Structure,
    c_bool,
    c_char_p,
    c_double,
    c_float,
    c_int,
    c_int64,
    c_size_t,
    c_uint16,
    c_uint32,
    c_uint64,
    c_void_p,
    sizeof,
)


class ConnectionOptions(Structure):
    _fields_ = (("gateway_addresses", POINTER(c_char_p)), ("gateway_count", c_size_t), ("credential_path", c_char_p))


class PublisherOptions(Structure):
    _fields_ = (
        ("connection", ConnectionOptions),
        ("frames_per_second", c_double),
        ("sensor_frames_per_second", c_double),
        ("max_tick_slew_ppm", c_double),
        ("layer_utilities", POINTER(c_double)),
        ("layer_count", c_size_t),
    )


class Layer(Structure):
    _fields_ = (("payload", c_void_p), ("payload_size", c_size_t), ("is_keyframe", c_bool))


class OutgoingFrame(Structure):
    _fields_ = (
        ("payload", c_void_p),
        ("payload_size", c_size_t),
        ("capture_time_us", c_int64),
        ("tick_time_us", c_int64),
        ("is_keyframe", c_bool),
        ("upper_layers", POINTER(Layer)),
        ("upper_layer_count", c_size_t),
        ("capture_time_error_us", c_int64),
    )


class PublisherStatus(Structure):
    _fields_ = (
        ("is_connected", c_bool),
        ("frames_per_second", c_double),
        ("published_frame_count", c_uint64),
        ("skipped_exposure_count", c_uint64),
        ("sensor_frames_per_second", c_double),
        ("publish_delay_us", c_int64),
        ("has_grid", c_bool),
        ("is_replaced", c_bool),
        ("requested_layer_count", c_size_t),
        ("is_off_air", c_bool),
    )


class LayerAdvice(Structure):
    _fields_ = (
        ("is_requested", c_bool),
        ("target_bits_per_second", c_uint64),
        ("max_frame_size", c_size_t),
        ("max_keyframe_size", c_size_t),
    )


class ViewerOptions(Structure):
    _fields_ = (
        ("connection", ConnectionOptions),
        ("ranker", c_char_p),
        ("deadline_us", c_int64),
        ("sync_scope", c_int),
        ("accepts_partial_frames", c_bool),
    )


class Pose(Structure):
    _fields_ = (("orientation", c_float * 4), ("position", c_float * 3))


class Viewpoint(Structure):
    _fields_ = (
        ("pose", Pose),
        ("fov_radians", c_float),
        ("max_stream_count", c_size_t),
        ("resolution_pixels", c_uint32),
        ("aspect_ratio", c_double),
    )


class CameraLayout(Structure):
    _fields_ = (
        ("camera_index", c_uint16),
        ("pose", Pose),
        ("horizontal_fov_radians", c_float),
        ("vertical_fov_radians", c_float),
    )


class SiteLayout(Structure):
    _fields_ = (
        ("site_name", c_char_p),
        ("stage", c_float * 3),
        ("cameras", POINTER(CameraLayout)),
        ("camera_count", c_size_t),
        ("dancer_positions", POINTER(c_float * 3)),
        ("dancer_count", c_size_t),
        ("stage_yaw_radians", c_float),
    )


class RefusalDetail(Structure):
    _fields_ = (
        ("cause", c_int),
        ("site", c_char_p),
        ("peer_site", c_char_p),
        ("delay_us", c_int64),
        ("message", c_char_p),
        ("delay_limit_us", c_int64),
        ("capacity_bits_per_second", c_uint64),
        ("loss_percent", c_uint32),
    )


class Frame(Structure):
    _fields_ = (
        ("stream", c_char_p),
        ("payload", c_void_p),
        ("payload_size", c_size_t),
        ("epoch", c_uint64),
        ("sequence", c_uint64),
        ("capture_time_us", c_int64),
        ("source_capture_time_us", c_int64),
        ("is_keyframe", c_bool),
        ("upper_layers", POINTER(Layer)),
        ("upper_layer_count", c_size_t),
        ("published_layer_count", c_size_t),
        ("missing_layer", POINTER(RefusalDetail)),
    )


class Event(Structure):
    _fields_ = (
        ("type", c_int),
        ("view_id", c_uint64),
        ("ranking", POINTER(c_char_p)),
        ("ranking_length", c_size_t),
        ("stream", c_char_p),
        ("is_granted", c_bool),
        ("reason", c_int),
        ("frames", POINTER(Frame)),
        ("frame_count", c_size_t),
        ("detail", POINTER(RefusalDetail)),
        ("worst_case_spread_us", c_int64),
        ("is_deadline_verified", c_bool),
        ("is_window_verified", c_bool),
    )


class ViewerStatus(Structure):
    _fields_ = (
        ("is_connected", c_bool),
        ("instant_count", c_uint64),
        ("delivered_frame_count", c_uint64),
        ("late_frame_count", c_uint64),
        ("expired_frame_count", c_uint64),
        ("overtaken_frame_count", c_uint64),
        ("unranked_frame_count", c_uint64),
        ("rank_order_frame_count", c_uint64),
        ("unsynchronized_frame_count", c_uint64),
        ("undecodable_frame_count", c_uint64),
        ("malformed_frame_count", c_uint64),
    )


_GROWABLE_STRUCTS: dict[str, type[Structure]] = {
    "publisher_options": PublisherOptions,
    "layer": Layer,
    "outgoing_frame": OutgoingFrame,
    "publisher_status": PublisherStatus,
    "viewer_options": ViewerOptions,
    "viewpoint": Viewpoint,
    "camera_layout": CameraLayout,
    "site_layout": SiteLayout,
    "frame": Frame,
    "event": Event,
    "viewer_status": ViewerStatus,
    "layer_advice": LayerAdvice,
}


class StructSizes(Structure):
    _fields_ = tuple((name, c_size_t) for name in ("struct_sizes", *_GROWABLE_STRUCTS))


STRUCT_SIZES = StructSizes(sizeof(StructSizes), *map(sizeof, _GROWABLE_STRUCTS.values()))
