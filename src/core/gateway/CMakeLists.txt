headroom_module(gateway hr_protocol hr_records hr_model hr_prices hr_journal)
file(GLOB parts CONFIGURE_DEPENDS */*.cpp)
target_sources(hr_gateway PRIVATE ${parts})
headroom_vectorised(gateway tally.cpp scenario_check.cpp scenario_loans.cpp orders/claims.cpp
                    orders/marker.cpp orders/rows.cpp price_guard.cpp large_sheets.cpp netting.cpp)
# An order needs just what the check has charged it, whatever instructions work that out.
set_property(SOURCE orders/marker.cpp APPEND PROPERTY COMPILE_OPTIONS -ffp-contract=off)
