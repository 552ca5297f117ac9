# A dangling symbolic link aborted the installer

An independent tester (a model) found it by reading.

**Cause.** `cp -RL`, which stages `/etc/viewcast` for the check, fails on such a link.

**Fix.** Only regular files, and links to them, are staged.

**Test.** `test_symbolic_links_do_not_prevent_an_installation`.
