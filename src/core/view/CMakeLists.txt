viewcast_add_module(view DEPENDS viewcast_wire)
# Lets the loops over surface samples vectorize.
target_compile_options(viewcast_view PRIVATE -fno-math-errno -fno-trapping-math)
set_target_properties(viewcast_view PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)  # They were compiled without that option.
