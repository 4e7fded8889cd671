find_library(LIBCCTZ cctz REQUIRED)
headroom_module(fix_venue hr_adapter hr_fix ${LIBCCTZ})
