// All workloads, by their names.

import { APPLICATIONS } from "./applications.js";
import { IDIOMS } from "./idioms.js";
import { SALES } from "./sales.js";

/** @type {Record<string, import("./workload.js").Workload>} */
export const WORKLOADS = { ...SALES, ...IDIOMS, ...APPLICATIONS };
