headroom_module(ledger hr_protocol hr_records hr_model hr_prices hr_journal)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp books/v1/*.cpp)
target_sources(hr_ledger PRIVATE ${parts})
if(NOT HEADROOM_SANITIZE)
    # The loops over scenarios are vectorised only at this level, and only if a comparison can't trap.
    file(GLOB vectorised allocation/*.cpp escrow/*.cpp lending/till.cpp limits/*.cpp prices/*.cpp
         valuation/*.cpp)
    set_source_files_properties(${vectorised} PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
endif()
