"""A program that was compiled with smaller structs than the library's."""

import os
import re
import unittest

from support import EXECUTABLE, SOURCE_DIRECTORY, SiteTestCase, run_program

from viewcast_tools.local_site import LocalSite

HEADER = re.sub(r"/\*.*?\*/", "", (SOURCE_DIRECTORY / "include/viewcast/viewcast.h").read_text(), flags=re.DOTALL)
STRUCT_PATTERN = re.compile(r"typedef struct viewcast_(\w+) \{(.*?)\}", re.DOTALL)

FIELD_COUNTS_0_1 = {
    "publisher_options": 2,
    "outgoing_frame": 5,
    "publisher_status": 3,
    "viewer_options": 2,
    "viewpoint": 3,
    "camera_layout": 4,
    "site_layout": 6,
    "frame": 8,
    "event": 9,
    "viewer_status": 11,
}
FIELD_COUNTS_0_2 = FIELD_COUNTS_0_1 | {
    "publisher_options": 6,
    "layer": 3,
    "outgoing_frame": 7,
    "publisher_status": 8,
    "viewer_options": 5,
    "viewpoint": 4,
    "frame": 11,
    "event": 13,
}


def truncate_structs(field_counts: dict[str, int]) -> str:
    def truncate_struct(match: re.Match[str]) -> str:
        fields = match[2].split(";")[:-1][: field_counts.get(match[1])]
        return f"typedef struct viewcast_{match[1]} {{{';'.join(fields)};}}"

    return STRUCT_PATTERN.sub(truncate_struct, HEADER)


class LayoutTest(unittest.TestCase):
    def test_no_appended_field_lies_in_the_tail_padding_of_a_release(self) -> None:
        source = HEADER
        bodies = dict(STRUCT_PATTERN.findall(HEADER))
        for name, field_count in [*FIELD_COUNTS_0_1.items(), *FIELD_COUNTS_0_2.items()]:
            fields = bodies[name].split(";")[:-1]
            self.assertGreaterEqual(len(fields), field_count, name)
            for field in fields[field_count:]:
                offset = f"offsetof(viewcast_{name}, {field.split()[-1]})"
                source += (
                    f'_Static_assert({offset} >= sizeof(struct {{{";".join(fields[:field_count])};}}), "{offset}");'
                )
        run_program("cc", "-fsyntax-only", "-x", "c", "-", input=source)


class CompiledProgramTest(SiteTestCase):
    def run_client(self, header: str, source_name: str = "abi_client.c") -> None:
        directory = self.site.directory
        (directory / "viewcast").mkdir(exist_ok=True)
        (directory / "viewcast/viewcast.h").write_text(header)
        source = SOURCE_DIRECTORY / "tests/sdk" / source_name
        run_program(
            "cc",
            f"-I{directory}",
            source,
            "-o",
            directory / "client",
            f"-L{os.environ['LD_LIBRARY_PATH']}",
            "-lviewcast",
        )
        credentials = map(self.site.get_credential, ["viewer-lobby", "camera-0", "camera-1"])
        run_program(directory / "client", self.site.address, *credentials)

    def test_the_structs_of_each_release_work_with_this_library(self) -> None:
        for field_counts in (FIELD_COUNTS_0_1, FIELD_COUNTS_0_2):
            self.run_client(truncate_structs(field_counts))

    def test_arrays_of_a_grown_input_struct_are_read_with_the_stride_of_the_program(self) -> None:
        self.run_client(truncate_structs(FIELD_COUNTS_0_1 | {"site_layout": 4, "viewer_status": 2}))

    def test_a_layout_struct_without_the_yaw_keeps_that_of_the_gateway(self) -> None:
        self.site = self.enterContext(LocalSite(EXECUTABLE, site_configuration="stage_yaw_deg = 90\n"))
        self.run_client(truncate_structs(FIELD_COUNTS_0_2), "stage_yaw_client.c")

    def test_a_program_with_larger_structs_is_refused(self) -> None:
        with self.assertRaisesRegex(AssertionError, "needs a later libviewcast"):
            self.run_client(HEADER.replace("} viewcast_frame;", "int64_t later_field; } viewcast_frame;"))
