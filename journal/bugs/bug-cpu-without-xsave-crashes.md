# SIGILL where the kernel has disabled AVX

- **Found by:** An independent tester (a model).
- **Symptom:** A camera crashed under `qemu-x86_64 -cpu Haswell,-xsave`.
- **Cause:** ipsec-mb selects its code from CPUID alone.
- **Fix:** The selection uses the built-in check of the compiler, which reads XCR0 too.
- **Test:** `tests/sdk/test_host_process.py`.
