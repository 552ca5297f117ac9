"""Loads libviewcast, declares its functions, and turns its error results into exceptions.

Functions that return at once keep the interpreter lock: beside a busy thread, taking it back costs 5 ms per call.
"""

import ctypes
from collections.abc import Callable, Sequence
from ctypes import c_bool, c_char_p, c_int, c_int64, c_size_t, c_void_p
from typing import Any, NoReturn

_LIBRARY_NAME = "libviewcast.so.1"
try:
    _blocking_library = ctypes.CDLL(_LIBRARY_NAME)
    _library = ctypes.PyDLL(_LIBRARY_NAME)
except OSError as error:
    raise ImportError(f"{error}; install viewcast, or add the library's directory to LD_LIBRARY_PATH") from error


class Error(Exception):
    """A failed call of the library."""


class InvalidArgumentError(Error, ValueError):
    """The message names the argument and its value."""


class ConfigurationError(Error):
    """A credential or an address cannot be used."""


class ReplacedError(Error):
    """A newer publisher has the same credential. This one has stopped permanently."""


def _declare_function(name: str, result: Any, *arguments: Any, library: ctypes.CDLL = _library) -> Callable[..., Any]:
    """If an older library lacks the function, only a call of it fails."""

    def raise_missing_function(*_: Any) -> NoReturn:
        raise Error(f"{_LIBRARY_NAME} {get_version().decode()} lacks viewcast_{name}; upgrade the library")

    try:
        function = library["viewcast_" + name]
    except AttributeError:
        return raise_missing_function
    function.restype = result
    function.argtypes = arguments
    return function


get_last_error = _declare_function("get_last_error", c_char_p)
get_version = _declare_function("get_version", c_char_p)
publisher_create_with_sizes = _declare_function(
    "publisher_create_with_sizes", c_int, c_void_p, c_void_p, c_void_p, library=_blocking_library
)
publisher_destroy = _declare_function("publisher_destroy", None, c_void_p, library=_blocking_library)
publisher_get_time_us = _declare_function("publisher_get_time_us", c_int64, c_void_p)
publisher_take_tick_us = _declare_function("publisher_take_tick_us", c_int64, c_void_p)
publisher_take_keyframe_request = _declare_function("publisher_take_keyframe_request", c_bool, c_void_p)
publisher_take_layer_keyframe_request = _declare_function(
    "publisher_take_layer_keyframe_request", c_bool, c_void_p, c_size_t
)
publisher_get_layer_advice = _declare_function("publisher_get_layer_advice", c_int, c_void_p, c_size_t, c_void_p)
publisher_select_exposure = _declare_function("publisher_select_exposure", c_int, c_void_p, c_int64, c_void_p)
publisher_set_lookahead = _declare_function("publisher_set_lookahead", c_int, c_void_p, c_int64)
publisher_publish_frame = _declare_function("publisher_publish_frame", c_int, c_void_p, c_void_p)
publisher_get_connection_error = _declare_function("publisher_get_connection_error", c_char_p, c_void_p)
publisher_get_status = _declare_function("publisher_get_status", c_int, c_void_p, c_void_p)
viewer_create_with_sizes = _declare_function(
    "viewer_create_with_sizes", c_int, c_void_p, c_void_p, c_void_p, library=_blocking_library
)
viewer_destroy = _declare_function("viewer_destroy", None, c_void_p, library=_blocking_library)
viewer_get_time_us = _declare_function("viewer_get_time_us", c_int64, c_void_p)
viewer_set_ranking = _declare_function("viewer_set_ranking", c_int, c_void_p, c_void_p, c_size_t)
viewer_set_pose = _declare_function("viewer_set_pose", c_int, c_void_p, c_void_p)
viewer_set_layout = _declare_function("viewer_set_layout", c_int, c_void_p, c_void_p, c_size_t)
viewer_get_layout = _declare_function("viewer_get_layout", c_int, c_void_p, c_void_p, c_void_p)
viewer_get_stage_yaw = _declare_function("viewer_get_stage_yaw", c_int, c_void_p, c_char_p, c_void_p)
viewer_set_layer_limit = _declare_function("viewer_set_layer_limit", c_int, c_void_p, c_char_p, c_size_t)
viewer_request_keyframe = _declare_function("viewer_request_keyframe", c_int, c_void_p, c_char_p, c_size_t)
viewer_poll = _declare_function("viewer_poll", c_int, c_void_p, c_void_p)
viewer_wait = _declare_function("viewer_wait", c_int, c_void_p, c_int64, library=_blocking_library)
viewer_get_file_descriptor = _declare_function("viewer_get_file_descriptor", c_int, c_void_p)
viewer_get_connection_error = _declare_function("viewer_get_connection_error", c_char_p, c_void_p)
viewer_get_status = _declare_function("viewer_get_status", c_int, c_void_p, c_void_p)


def check_result(result: int) -> bool:
    """Raises for an error, and returns False for VIEWCAST_NO_EVENT."""
    if result < 0:
        error_type = {-1: InvalidArgumentError, -2: ConfigurationError, -4: ReplacedError}.get(result, Error)
        raise error_type(get_last_error().decode(errors="replace"))
    return result == 0


def encode_string(name: str, value: str) -> bytes:
    if "\0" in value:
        raise InvalidArgumentError(f"{name} = {value!r} contains a NUL character")
    return value.encode(errors="surrogateescape")


def encode_strings(name: str, values: Sequence[str]) -> "ctypes.Array[c_char_p]":
    if isinstance(values, str):
        raise TypeError(f"{name} = {values!r}: expected a sequence of strings, not one string")
    return (c_char_p * len(values))(*(encode_string(name, value) for value in values))


def check_integer(name: str, value: int, limit: int) -> int:
    """ctypes would silently truncate a value that is out of range."""
    if not 0 <= value < limit:
        raise InvalidArgumentError(f"{name} = {value} is not in [0, {limit})")
    return value
