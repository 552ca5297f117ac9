"""What a publisher and a viewer share: the connection's options, and the ownership of a C handle."""

import ctypes
import os
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self, TypeVar

from . import _native, _structs

Item = TypeVar("Item")


def get_version() -> str:
    return _native.get_version().decode()


def make_connection_options(gateways: Sequence[str], credential: str | os.PathLike[str]) -> _structs.ConnectionOptions:
    addresses = _native.encode_strings("gateways", gateways)
    path = _native.encode_string("credential", os.fspath(credential))
    return _structs.ConnectionOptions(addresses, len(addresses), path)


class Handle(ctypes.c_void_p):
    """Destroyed with its last reference. Each call holds one, so closing is safe during another thread's call."""


def _destroy_handle(destroy: Callable[[int], None], address: int, process_id: int) -> None:
    # A forked child has no library thread to join.
    if os.getpid() == process_id:
        destroy(address)


class Client:
    def __init__(self, create: Callable[..., int], destroy: Callable[[int], None], options: ctypes.Structure) -> None:
        handle = Handle()
        _native.check_result(create(ctypes.byref(options), ctypes.byref(_structs.STRUCT_SIZES), ctypes.byref(handle)))
        assert handle.value is not None
        # At exit a daemon thread may still be inside a call.
        weakref.finalize(handle, _destroy_handle, destroy, handle.value, os.getpid()).atexit = False
        self._handle: Handle | None = handle

    def close(self) -> None:
        """Frees the client. Later calls raise ValueError."""
        self._handle = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _get_handle(self) -> Handle:
        if self._handle is None:
            raise ValueError(f"the {type(self).__name__} is closed")
        return self._handle

    def _iterate_until_closed(self, wait_for_item: Callable[[], Item | None]) -> Iterator[Item]:
        try:
            while (item := wait_for_item()) is not None:
                yield item
        except ValueError:
            if self._handle is not None:
                raise

    def _read_status(self, get_status: Callable[..., int], status: ctypes.Structure) -> dict[str, Any]:
        _native.check_result(get_status(self._get_handle(), ctypes.byref(status)))
        return {field[0]: getattr(status, field[0]) for field in status._fields_}
