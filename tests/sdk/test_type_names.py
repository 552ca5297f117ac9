"""Two types of one name share their inline functions in any program that links both, unless these are inlined."""

import re
import unittest

from support import SOURCE_DIRECTORY

DEFINITION_PATTERN = re.compile(
    r"^namespace ([\w:]+) \{$|^(?:enum class|class|struct) (\w+)(?: final)?(?: : [^;{]+)? \{", re.M
)


class TypeNameTest(unittest.TestCase):
    def test_no_two_headers_define_a_type_of_the_same_name(self):
        paths = {}
        for path in sorted((SOURCE_DIRECTORY / "src").rglob("*.h")):
            namespace = ""
            for namespace_name, type_name in DEFINITION_PATTERN.findall(path.read_text()):
                namespace = namespace_name or namespace
                if type_name:
                    paths.setdefault(f"{namespace}::{type_name}", set()).add(path.name)
        self.assertGreater(len(paths), 500)
        self.assertEqual({name: files for name, files in paths.items() if len(files) > 1}, {})
