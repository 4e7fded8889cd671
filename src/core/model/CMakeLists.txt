headroom_module(model hr_protocol)
if(NOT HEADROOM_SANITIZE)
    # The loops over scenarios are vectorised only at this level.
    target_compile_options(hr_model PRIVATE -O3)
endif()
