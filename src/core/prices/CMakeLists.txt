headroom_module(prices hr_protocol hr_model)
if(NOT HEADROOM_SANITIZE)
    # As in the model, its loops are vectorised only with these.
    set_source_files_properties(swing_meter.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
endif()
