headroom_module(gateway hr_protocol hr_records hr_model hr_prices hr_journal)
if(NOT HEADROOM_SANITIZE)
    # The loops over scenarios are vectorised only at this level, and only if a comparison can't trap.
    set_source_files_properties(tally.cpp scenario_check.cpp scenario_loans.cpp claims.cpp
                                price_guard.cpp large_sheets.cpp
                                PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
endif()
